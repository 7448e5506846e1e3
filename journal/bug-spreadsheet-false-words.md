# Spreadsheet is found by words that it does not display

Found by a model tester. **This is still open.**

**How it shows.** A duration such as 36:00 is found by `1900`, and a chart with a title by `title`.

**Cause.** `office/spreadsheet.rs` indexes the library's rendering, with its labels and ISO dates.

**Fix to try.** Build the text from the cells and chart strings.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
