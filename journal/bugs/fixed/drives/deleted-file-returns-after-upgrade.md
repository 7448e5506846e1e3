# A deleted file returns if it is edited and moved before the first synchronization after an upgrade

Found by a model tester.

**How it showed.** A file without a walled or held label had its document deleted under the fourth release. It was edited, and moved to another directory, before the first
`add --sync` of this release. That command stored it as a new file, without a message.

**Cause.** The released fingerprints have no birth time, and the file has neither their path nor their bytes. Its name only led to its labels.

**Fix.** Until the directory that the earlier release added has been synchronized once, a new file with the name of such a deletion fails as a possible edited version. It does not if the deleted file is
still at its path with its bytes, or if it equals a stored document. So an unrelated file with a common name needs a decision only in that run, and only beside a deleted file that has left.

A file that also gets another name is [recognized by its age](renamed-deleted-file-returns-after-upgrade.md).

**Tests.** `test_deleted_file_that_is_edited_and_moved_during_an_upgrade_stays_deleted` and `test_new_file_may_have_the_name_of_a_released_deletion_that_is_accounted_for` in `tests/known_bugs/test_drives.py`.
