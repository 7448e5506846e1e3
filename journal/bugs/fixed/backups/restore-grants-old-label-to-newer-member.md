# The restore of an older backup discloses a newer message

A model tester found this.

**Symptom.** A mailbox was moved from a walled matter to another after a backup, and gained a message. Restoring that backup gave the message the first matter's label, so a
key for that matter read it.

**Cause.** The members that a backup lacks [got the protected labels that their container gained](standby-keeps-unwalled-member.md). Such a label can also grant access, and the
member can be newer than the backup.

**Fix.** They get `unverified LABEL`, which walls and holds match, but no grant. So a message that only a standby has is not granted by a new label of its mailbox either, until
an admin labels it.

**Test.** `test_restore_of_an_older_backup_grants_no_access_to_a_newer_message` in `tests/known_bugs/test_copied_containers.py`.
