# A new file at the path of one that has left the listing counts as its next version

Found by a model tester. **This is still open.**

**How it shows.** A file is moved out of the given directory, and an unrelated one takes its path before the next `add --sync` of that directory.
The command replaces the document, so the new file gets its labels, which grant access. A later command for the other directory stores
the moved file with only its walled and held labels.

**Cause.** Any save through a temporary file leaves the same files, times and bytes in the given directory. The new file must then keep the labels.

**What was considered.** Refusing whenever the document has a label that no rule gives would fail each such save of each labeled document. Finding the
former file takes a listing of the whole drive, and a command for the whole drive [does refuse](../fixed/drives/inserted-file-takes-labels.md).

**Test.** `test_file_that_leaves_the_given_directory_keeps_its_label` in `tests/known_bugs/test_reused_paths.py`, marked as expected to fail.
