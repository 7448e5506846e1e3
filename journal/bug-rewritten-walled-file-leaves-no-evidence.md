# A walled file that is saved as a new file elsewhere is stored without its label

Found by a model review. **This is still open.**

**How it shows.** A walled file is edited and saved as a new file, under another name and in a directory of another command. That
command stores it without the label. For a caller with a restriction, the name may also stay. Many editors and every move between
volumes create a new file.

**Cause.** Its path, name, bytes and [inode](bug-walled-file-leaves-no-evidence.md) are all new.

**Why no fix is possible.** The file system and the cluster are then in the same state as after the walled file was removed and an
unrelated file was written, which `add` must store. A restricted caller cannot be given the name [without learning the names of
walled files](bug-walled-writer-tests-file-names.md).

**Test.** `test_walled_file_that_is_saved_as_a_new_file_elsewhere_stays_hidden` in `tests/known_bugs/test_command_line.py`, marked
as expected to fail.
