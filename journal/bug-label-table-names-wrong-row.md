# `label --csv` names the wrong row after empty lines

Found by a model tester. **This is still open.**

**How it shows.** Row 5 is reported as row 2.

**Cause.** It counts records, and the parser skips empty lines.

**Fix to try.** Use the record's line number.

**Test.** `test_row_number_counts_empty_lines` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
