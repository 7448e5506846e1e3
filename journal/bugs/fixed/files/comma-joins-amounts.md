# An amount in a CSV field merges with the digits of the next field

Found by a model tester.

**How it showed.** `$500` misses `Acme,$500,2031-03-04`, and `$40,250` finds the two fields `$40` and `250`. The second release
found these amounts.

**Cause.** `tokenizer.rs` takes any comma between digits for part of one number.

**Fix.** No rule on the text alone tells the fields `$40,250` from that amount. So the reader of plain text puts a space between the numbers
of a line that has as many fields as an earlier line of its table without such a comma (`extract/delimited.rs`). In any other text, the analyzer
also indexes the first and the last amount of a number that is not grouped by thousands, unless it has a decimal comma outside a record.

A first version took `$50,000U.S.` for two fields, which a comparison with the third release on sample contracts showed.

**Cost.** The displayed text of a CSV file has those spaces.

**Test.** `a_comma_between_fields_hides_no_amount` in `crates/sealdex-client/src/tests/spellings.rs`, the test in `delimited.rs`, and
`test_amount_in_a_csv_field_is_found` in `tests/known_bugs/test_queries.py`.
