# A moved deleted file returned after its old path was reused

Found by a model tester. **This is still open after a command that sees the old path but not the moved file.**

**How it showed.** A document was deleted and its file moved. Another file at the old path was synchronized twice, and then deleted and moved too. The next `add --sync`
stored the first file again, with exit status 0. It was a regression of [the fix for copies](bug-copy-of-moved-deleted-file-is-skipped.md).

**Cause.** `find_moved_deletions` noted by source alone which deleted files the inodes locate at other paths. The second file thus located the shared source. The first file's
inode had been replaced in that source's record, so it counted as a new copy.

The inode was lost because `FileStates::remove_earlier_states` and `retire_document` dropped all earlier inodes of a reused path. That alone brought a file back if a second
source had had its bytes and its modification time, after an earlier move or as a copy: only the inode then tells it from a new copy.

**Fix.** A file locates its source only for its own SHA-256. A source keeps an earlier inode while the command sees a file without a document that has this inode, and the bytes
and the modification time of a deleted version of that source.

**What remains.** A command that does not see the moved file still drops the inode, and a file with such a second source then returns. The fix to try is to record an inode for
each version of a source. It was not built.

**Test.** `test_moved_files_of_a_reused_path_stay_deleted` and `test_moved_file_of_two_sources_stays_deleted_after_path_reuse` in `tests/known_bugs/test_command_line.py`.
`test_moved_file_stays_deleted_after_a_command_for_its_reused_path` is expected to fail.
