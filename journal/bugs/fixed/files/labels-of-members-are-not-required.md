# The walled label of members is not required of a new file

A model tester found this.

**Symptom.** `--sync` stored a new file without it in a directory of walled ZIP files, and a plain file in place of a mailbox with
walled messages.

**Cause.** Both checks looked at the labels of the container, which a change by query never labels.

**Fix.** `inspect_directory` counts members as the documents of their directory. `add` refuses a plain file that lacks a protected
label of a member which it would delete.

**Test.** `labels_of_members_are_required_of_a_plain_version_and_of_a_new_sibling` in
`crates/sealdex/tests/cli/sync_members/replacements.rs`.
