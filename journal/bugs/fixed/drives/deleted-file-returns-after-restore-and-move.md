# A deleted file with a duplicate returned after a restore and a move

Found by a model tester. **Fixed.** The last section has the fix, and the others the earlier attempt.

**How it showed.** A moved deleted file was restored, synchronized and renamed. The next `add --sync` stored it with exit status 0. It also returned at the restore, if an equal file had moved
and still had its old document.

**Cause.** The restored inode was never recorded. And a file could continue the document of an equal one before its path was compared with those of the skipped files.

**Fix.** The restored file [fails](new-file-is-skipped-at-marked-path.md), and its inode gets a tombstone that fails it at any later path. A file at the path of a skipped one continues a document only by its inode.

**What remains.** A form is stored, and the document of a copy is deleted. In one history that copy is renamed and restored. In another it is removed, and the form is copied to the same new path.
Both leave the same bytes and the same time with an unknown inode, and the second file must be stored. Refusing would fail every later copy of a form of which one copy was ever deleted and removed.

**Tests.** `restored_deleted_file_does_not_return_after_a_rename` and `restored_deleted_file_does_not_continue_the_document_of_an_equal_file` in `crates/sealdex/tests/cli/sync_instances.rs`.
`test_duplicate_stays_deleted_after_a_move_and_a_restore` in `tests/known_bugs/test_command_line.py` is expected to fail.

## The fix

[Entries replaced the fingerprints](../../../decisions/drives/synchronization.md). The requirement that made it unfixable was dropped: `--sync` no longer stores any copy of deleted bytes. One that also equals a stored document fails, until `--allow-copies`. `test_duplicate_stays_deleted_after_a_move_and_a_restore` now passes, and fails with the fourth release.
