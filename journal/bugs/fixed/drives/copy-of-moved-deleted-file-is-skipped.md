# A new copy of a file that had moved after its delete was never stored

Found by a model tester.

**How it showed.** A document was deleted, its file moved, and the file was copied with its modification time. Each `add --sync` reported the copy as deleted, with exit status 0.

**Cause.** `classify_file` in `add/moved_deletions.rs` took any file with the bytes and the time for the deleted one if only one source had had them, even if
another file had that source's inode.

**Fix.** A file is a new copy if the inodes locate all such deleted files at other paths. Without birth times, the two files look alike. If there are more
such files than recorded sources, at least one is a copy, so `--sync` fails for each and names the command that stores it.

**Cost.** On such a volume, a moved file that no earlier command has skipped keeps failing until it is removed, or stored and deleted again.

**Tests.** `test_copy_of_a_moved_deleted_file_is_stored` and `test_copy_of_a_moved_deleted_file_is_refused_without_birth_times`, which disables `statx`, in
`tests/known_bugs/test_command_line.py`.
