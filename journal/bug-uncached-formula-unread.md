# Formula without a stored result is not indexed and gives no warning

Found by a model tester. **This is still open.**

**How it shows.** A workbook from openpyxl stores no result for a formula. A spreadsheet program shows the value.

**Cause.** `office/spreadsheet.rs` gets an empty cell from its library.

**Fix to try.** Warn if a cell has a formula and no value.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
