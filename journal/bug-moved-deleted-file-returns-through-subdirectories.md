# A deleted file returns if it moves before a command for its subdirectories has seen it

Found by the seeded model test of `add` (seed 79). **This is still open.**

**How it shows.** `add drive` stores `drive/open/a`, whose document is deleted. The file moves to `drive/closed/a`, and the next command is
`add drive/open drive/closed --sync`. It stores the file with exit status 0. With `add drive --sync`, the file stays deleted.

**Cause.** A file's origin has only the hash of the directory that was given. `list_deleted_versions` in `add/moved_deletions.rs` ignores an origin whose
directory is above the given ones, because that file's document may exist outside them.

**Fix to try.** In `Recorder::add_version`, also record the origin of the bytes with each directory between the given one and the file. `record_deletions` removes those already.
No fix was built.

**Test.** `test_moved_file_stays_deleted_for_a_command_of_its_subdirectories` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
