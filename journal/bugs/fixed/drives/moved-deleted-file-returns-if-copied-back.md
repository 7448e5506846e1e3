# A moved deleted file returned if a copy appeared at its old path

Found by the seeded model test of `add` (seed 114).

**How it showed.** A document was deleted, its file moved, and `add --sync` skipped it. Then a file with the same bytes was written at the old path. The next `--sync` skipped that
copy, and stored the moved file with exit status 0.

**Cause.** A moved file is recognized only by the record of its old source. `list_deleted_versions` in `add/moved_deletions.rs` ignored a source that had the same bytes
again, and `FileStates::add_file` then replaced its time and its inode.

**Fix.** A deleted file counts as unmoved only while its path has the one instance that was recorded for those bytes (`add/instances.rs`). An instance is the inode with its birth time, or else
the inode number with the status change time, which no copy keeps. If the path has another, a file with the recorded inode is skipped. If there is none, as after a move between volumes or
without birth times, each other file with those bytes and that time fails. While its document is deleted, a version keeps its earlier instances and times, so a command that sees only the copy erases nothing.

**Other options.** Recording the moved file under its new source would not help if the copy precedes the first `--sync`, and a restricted caller cannot tell a deleted
document from a hidden one. An inode number alone is reused, so it cannot justify skipping a file.

**Wrong guess.** The first fix assumed that, without birth times, a move and a copy back look like one new copy of a file that has stayed in place. The status change time tells them apart.

**Cost.** Up to 16 instances for each deleted file. After a restore or a `chmod` of a deleted file, each new copy that keeps its time on another volume, or on one without birth times, fails until `add FILE` stores it.

**The model.** Later in that seed, the skipped copy moves too and stays skipped, as documented. The model allowed that only if a complete synchronization had seen the copy
at the deleted path. It now also counts a partial one that reported the copy as skipped.

**Tests.** `test_moved_file_stays_deleted_if_a_copy_appears_at_its_old_path`, `test_moved_file_stays_deleted_after_a_copy_without_birth_times` and
`test_copy_of_an_unmoved_deleted_file_is_stored_without_birth_times` in `tests/known_bugs/test_command_line.py`.
`deleted_file_on_another_volume_is_refused_after_a_copy_to_its_old_path` in `crates/sealdex/tests/cli/sync_instances.rs`.
