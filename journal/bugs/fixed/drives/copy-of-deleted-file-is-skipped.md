# `add --sync` never stores a copy of a file of which one copy was deleted

Found by a model tester.

**How it shows.** A duplicate and its document are deleted. Each later copy of the original, and the original itself after one night
outside the drive, is skipped as deleted, with exit status 0.

**Cause.** A side effect of [keeping moved files deleted](rename-revives-deleted-documents.md). That took equal bytes and an equal
modification time for a move, but file managers keep the time in a copy too.

**Fix.** If more than one path has had those bytes and that time, the file must also have the inode of the deleted one. `add` leaves one
record of the time when it replaces or deletes a document, so that a copy that has left still counts.

**Rejected.** Forgetting the deletion at the first synchronization without a successor. It misses a delete and a copy on one day.

**Cost.** One fingerprint for each replaced or deleted version. A deleted file that had copies [returned if it moved to another volume](deleted-copy-returns-on-another-volume.md).

**Test.** `copy_and_returning_original_of_a_deleted_file_are_stored` in `crates/sealdex/tests/cli/sync_evidence.rs`.
