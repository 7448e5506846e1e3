# A walled file that is moved out, edited and renamed is stored without its label

Found by a model review. **This is still open.**

**How it shows.** Its new directory is added by another command, which exits with 0, and the walled people find it. The same
holds for a new file in a directory whose files and documents are all gone, and for one that is added only by the target path of
a link that has a rule.

**Cause.** Neither its path, its name nor its bytes link it to the walled document.

**Fix to try.** Record the file system's identity of each file, which a rename and most edits keep, and apply a link's rules to
its target.

**Test.** `test_walled_file_that_is_moved_edited_and_renamed_stays_hidden` in `tests/known_bugs/test_command_line.py`, marked as
expected to fail.
