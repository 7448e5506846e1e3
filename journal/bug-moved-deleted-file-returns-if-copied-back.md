# A moved deleted file returns if a copy appears at its old path

Found by the seeded model test of `add` (seed 114). **This is still open.**

**How it shows.** A document is deleted, its file moves, and `add --sync` skips it. Then a file with the same bytes is written at the old path. The next `--sync` skips that
copy, and stores the moved file with exit status 0.

**Cause.** A moved file is recognized only by the record of its old source. `list_deleted_versions` in `add/moved_deletions.rs` ignores a source that has the same bytes
again, and `FileStates::add_file` then replaces its time and its inode.

**Fix to try.** When an unrestricted caller skips a moved file, record its version, time and inode under its new source. Before that has happened, count the old source as
present only if it has kept its inode. No fix was built.

**Test.** `test_moved_file_stays_deleted_if_a_copy_appears_at_its_old_path` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
