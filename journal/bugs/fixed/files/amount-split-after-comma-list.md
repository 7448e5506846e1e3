# An amount in a text file was split at its commas

Found by a model tester.

**How it showed.** After a line with three addresses and no spaces, `$1,250,000` in a sentence was found by `$1` and not by
itself. So was `Total,$48,750` under a header of three columns.

**Cause.** `extract/delimited.rs` took any line with as many commas as an earlier one for a record.

**Fix.** A line with a space, all of whose commas are in grouped amounts, is no record. A record is indexed in both readings if an
amount begins in a column in which the previous record has no digit.

**Cost.** Directly under its header, `Total,$48,750` is still three fields, as in any spreadsheet program.

**Test.** `an_amount_after_a_list_with_commas_stays_whole` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
