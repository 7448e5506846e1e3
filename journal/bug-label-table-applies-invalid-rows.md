# `label --csv` skips or misreads invalid rows

Found by a model tester. **This is still open.**

**How it shows.** With exit status 0, a row with another separator is dropped, and two unclosed quotes merge rows into one
label. A second header in another order swaps later labels. An ID of over 1,024 bytes stops the command midway.

**Cause.** `client/label_table.rs` checks neither a row's number of cells, text after a closing quote, a repeated header nor an
ID's length.

**Fix to try.** Refuse each of these before the first change.

**Test.** `test_invalid_label_table_changes_nothing` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
