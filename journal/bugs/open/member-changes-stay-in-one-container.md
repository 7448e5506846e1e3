# A message's deletion and own labels do not follow it into another container

Found by a model tester. **This is still open.**

**How it shows.** A message of a mailbox is deleted, and another gets a walled label. The mailbox is then copied, rotated to another name, moved and compacted
in one night, or deleted and added again, or a message is filed into another mailbox. `add --sync` stores the deleted message again, and the
walled one without its label. The same happens to a deleted or walled file that someone puts into a ZIP file.

**Cause.** Deletions and own labels are records under the container's ID. Members have no file entries, so the rules for copies never see them.

**A possible fix.** Write a row for each deleted member and each member with a protected label, keyed by its message key or SHA-256, which outlives the
container. The split of a synchronized file would skip the first kind and copy the labels of the second. It has to be decided whether a message
that was deleted in one custodian's mailbox is skipped in another's.
