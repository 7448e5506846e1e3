# An edited message loses its walled label

A model tester found this.

**Symptom.** After an edit of its subject, or the removal of its attachment, a message of a mailbox or an expanded EML file was a
new member without labels.

**Cause.** Its key hashes its content. An EML file without attachments also stopped being a container.

**Fix.** It takes the ID of the member with its message ID, or of the only message of its file, which stays a container. Otherwise
it gets, as unverified ones, the labels of the members with its sender and minute that the file lacks.

**Test.** `edited_message_keeps_its_labels` in `crates/sealdex/tests/cli/sync_members/replacements.rs`.
