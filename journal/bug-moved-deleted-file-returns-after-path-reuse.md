# A moved deleted file returned after its old path was reused

Found by a model tester. **This is still open for a file with an equal file.**

**How it showed.** A document was deleted and its file moved. Another file at the old path was synchronized twice, and then deleted and moved too. The next `add --sync`
stored the first file again, with exit status 0. It was a regression of [the fix for copies](bug-copy-of-moved-deleted-file-is-skipped.md).

**Cause.** `find_moved_deletions` noted by source alone which deleted files the inodes locate at other paths. The second file thus located the shared source. The first file's
inode had been replaced in that source's record, so it counted as a new copy.

**Fix.** A file locates its source only for its own SHA-256.

**What remains.** `FileStates::remove_earlier_states` and `retire_document` drop the earlier inodes of a reused path. If a second source has had the moved file's bytes and
modification time, only that inode tells it from a new copy, so it is then stored. The fix to try is to record an inode for each version of a source. It was not built.

**Test.** `test_moved_files_of_a_reused_path_stay_deleted` in `tests/known_bugs/test_command_line.py`.
`test_moved_file_with_an_equal_file_stays_deleted_after_path_reuse` is expected to fail.
