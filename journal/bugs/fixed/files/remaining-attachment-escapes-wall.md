# An attachment that stays in its message escapes its wall

A model tester found this.

**Symptom.** A walled file was readable in a message whose only part it was, with a declared charset, before a footer, or deep in
forwards.

**Cause.** Only the parts that an expansion removes were hashed.

**Fix.** `list_parts` gives the fingerprints of every decoded part, whether or not it is expanded.

**Test.** `attachment_is_restricted_by_an_equal_file_in_any_mime_structure` in
`crates/sealdex/tests/cli/sync_members/message_copies.rs`.
