# A deleted file returns if it is edited and renamed before the first synchronization after an upgrade

Found by a model review. **It has no fix.**

**How it shows.** A file's document was deleted under the fourth release. Before the first `add --sync` of this release, the file is edited and gets another file name. That command stores it as a new file.

**Cause.** The released fingerprints have no birth time, and the file has neither their path, their [name](../fixed/drives/deleted-file-returns-after-upgrade.md) nor their bytes. To refuse it, the first synchronization would have to refuse every new file.

**Test.** `test_deleted_file_that_is_edited_and_moved_during_an_upgrade_stays_deleted[renamed.txt]` in `tests/known_bugs/test_drives.py`, marked as expected to fail.
