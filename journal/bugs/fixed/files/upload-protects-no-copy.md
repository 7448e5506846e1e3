# Uploaded files and imported members protect no copy

A model tester found this.

**Symptom.** A new member inherited nothing from an equal walled file without a source, or from an imported member.

**Cause.** Neither had an entry.

**Fix.** Both get entries in the command that stores them, or from the adoption after a bulk import, a restore or the upgrade.

**Test.** `imported_member_and_uploaded_file_pass_on_their_walled_label` in
`crates/sealdex/tests/cli/sync_members/message_copies.rs`.
