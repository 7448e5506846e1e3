# `label --csv` names the wrong row after empty lines

Found by a model tester.

**How it showed.** Row 5 is reported as row 2.

**Cause.** It counts records, and the parser skips empty lines.

**Fix.** It adds the line ends between records. A line number would differ from a spreadsheet's row after a cell with several
lines.

**Test.** `test_row_number_counts_empty_lines` in `tests/known_bugs/test_command_line.py`, and
`ambiguous_table_is_refused_with_its_cause` in `label_table.rs`.
