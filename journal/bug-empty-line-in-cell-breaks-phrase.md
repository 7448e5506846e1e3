# Empty line in a spreadsheet cell ends a phrase

Found by a model tester. **This is still open.**

**How it shows.** An empty line inside one XLSX or XLS cell ends phrases and proximity. ODS is correct.

**Cause.** `office/spreadsheet.rs` takes each empty line for the end of a sheet.

**Fix to try.** Render each sheet separately.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
