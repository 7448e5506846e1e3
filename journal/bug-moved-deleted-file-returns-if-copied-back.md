# A moved deleted file returned if a copy appeared at its old path

Found by the seeded model test of `add` (seed 114). **This is still open on volumes without birth times.**

**How it showed.** A document was deleted, its file moved, and `add --sync` skipped it. Then a file with the same bytes was written at the old path. The next `--sync` skipped that
copy, and stored the moved file with exit status 0.

**Cause.** A moved file is recognized only by the record of its old source. `list_deleted_versions` in `add/moved_deletions.rs` ignored a source that had the same bytes
again, and `FileStates::add_file` then replaced its time and its inode.

**Fix.** A source counts as moved if another file without a document has its bytes, one of its modification times and one of its inodes. While its document is deleted, a
source keeps its earlier inodes and times, so a command that sees only the copy erases nothing.

**Other options.** Recording the moved file under its new source would not help if the copy precedes the first `--sync`, and a restricted caller cannot tell a deleted
document from a hidden one.

**Cost.** Up to 16 earlier inodes for each deleted file. The limit is for file systems that number their inodes anew at each mount.

**What remains.** Without a birth time there is no usable inode. A move and a copy back that keeps the time then look like one new copy of a file that has stayed in place,
which must be stored. Refusing would fail every such new copy.

**The model.** Later in that seed, the skipped copy moves too and stays skipped, as documented. The model allowed that only if a complete synchronization had seen the copy
at the deleted path. It now also counts a partial one that reported the copy as skipped.

**Test.** `test_moved_file_stays_deleted_if_a_copy_appears_at_its_old_path` in `tests/known_bugs/test_command_line.py`.
`test_moved_file_stays_deleted_after_a_copy_without_birth_times` is expected to fail.
