# A deleted file returns if it is edited and moved before the first synchronization after an upgrade

Found by a model tester. **This is still open.**

**How it shows.** A file without a walled or held label had its document deleted under the fourth release. It is edited, and moved to another directory, before the first
`add --sync` of this release. That command stores it as a new file, without a message. After one synchronization, the same change fails with "may be an edited version".

**Cause.** The released fingerprints have no birth time, and the file has neither their path nor their bytes. Its name only leads to its labels
(`list_released_names` in the gateway's `drives/evidence.rs`), which refuse it only if one is protected.

**A possible fix.** Refuse a new file with the name of such a deletion until the first synchronization has ended. That also fails unrelated files with common names, and was not built.

**Test.** `test_deleted_file_that_is_edited_and_moved_during_an_upgrade_stays_deleted` in `tests/known_bugs/test_drives.py`. The fixture's file has only unprotected labels.
