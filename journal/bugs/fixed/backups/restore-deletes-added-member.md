# A restore deletes a member that was added again after the backup

A model tester found this.

**Symptom.** A member is deleted, a backup is taken, and the archive is deleted and added again. A restore of that
backup deletes the member with its labels, and the bytes of the archive. It succeeds without a warning, although the
manual says that other documents stay.

**Cause.** A backup has each `Role::DeletedMember` record as a document, and the restore imports it over the live
member. The record of the container without its bytes replaces the stored one likewise.

**Fix.** `copy_record` omits, with a warning, the record of a deletion over a stored member, and a container without bytes over one that has them.

**Cost.** A standby keeps a member that was deleted on the primary, as it keeps any other document.

**Test.** `test_restore_keeps_a_member_that_was_added_after_its_deletion` in `tests/known_bugs/test_restore_limits.py`.
