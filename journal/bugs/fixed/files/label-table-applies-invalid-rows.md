# `label --csv` skips or misreads invalid rows

Found by a model tester.

**How it showed.** With exit status 0, a row with another separator is dropped, and two unclosed quotes merge rows into one
label. A second header in another order swaps later labels. An ID of over 1,024 bytes stops the command midway.

**Cause.** `client/label_table.rs` checks neither a row's number of cells, text after a closing quote, a repeated header nor an
ID's length.

**Fix.** Before the first change, it refuses text after a closing quote, a header that differs from the first, an overlong ID, and
a row without labels whose ID has a delimiter and no document. It drops a colon after a column's name, and recognizes more
converted numbers.

**Other options.** Requiring the header's number of cells refuses typed rows that omit empty cells, and misses a row that was
pasted into one cell of a spreadsheet. `1.042` is refused only in a table with semicolons, because elsewhere it is a common form
of a matter number.

**Test.** `test_invalid_label_table_changes_nothing` in `tests/known_bugs/test_command_line.py`, and the tests in
`label_table.rs`.
