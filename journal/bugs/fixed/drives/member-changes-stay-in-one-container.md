# A message's deletion and own labels do not follow it into another container

Found by a model tester.

**How it showed.** A message of a mailbox is deleted, and another gets a walled label. The mailbox is then copied, rotated to another name, moved and compacted
in one night, or deleted and added again, or a message is filed into another mailbox. `add --sync` stored the deleted message again, and the
walled one without its label. The same happened to a deleted or walled file that someone puts into a ZIP file.

**Cause.** Deletions and own labels were only records under the container's ID. Members had no file entries, so the rules for copies never saw them.

**Fix.** [Entries for members](../../../decisions/files/containers.md#members-in-other-files). The tests are in `crates/sealdex/tests/cli/sync_members.rs`.
