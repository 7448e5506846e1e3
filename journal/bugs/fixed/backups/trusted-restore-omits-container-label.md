# A restore with `--trust-labels` returns a member without its container's label

Found by a model tester.

**How it showed.** After a backup, a message was deleted, and then its mailbox gained a walled label. `restore --trust-labels` kept that label on the mailbox, but the message returned without it.
So did a message that a newer version of the mailbox had dropped.

**Cause.** A restore kept the protected labels of the version that each document replaces, and such a member has none.

**Fix.** A member that returns takes the protected labels of its stored container, and the publication checks that again. In the first restore from another cluster, only one that replaces
the record of a deletion does. There, the container may have just come from the same backup, and a member from which an admin had removed the label would get it back.

A part with members repeats that check once it has excluded other updates, so no label falls between the check and the publication
(`label_or_delete_of_a_container_just_before_a_publication_reaches_its_members`).

**Test.** `test_trusted_restore_gives_a_returning_member_the_walled_label_of_its_container` in `tests/known_bugs/test_backups.py`.
