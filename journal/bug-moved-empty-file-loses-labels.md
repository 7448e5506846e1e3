# A moved empty file loses its labels

Found by a model tester. **This is still open.**

**How it shows.** `add --sync --delete` stores it without labels, and deletes its old document.

**Cause.** Empty files are all equal, so they are left out of the detection of moves.

**Fix to try.** Pair a vanished empty file with a new one if each is the only one, and otherwise refuse the delete.

**Test.** `test_moved_empty_file_keeps_its_labels` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
