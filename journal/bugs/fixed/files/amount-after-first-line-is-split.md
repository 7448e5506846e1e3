# An amount after a first line with commas was not found

Found by a model tester. The fix of [a record that was read as one amount](csv-record-read-as-amount.md) caused it.

**How it showed.** `$1,250,000` missed `We will settle for $1,250,000` after a first line of three addresses, or after `Description,Debit,Credit`.

**Cause.** `delimited.rs` took the line for the first record of a table, and indexed only its fields.

**Fix.** A record whose commas can all be in amounts is also indexed as written. So is one with an amount of which a group begins with a zero, as `Total,$48,000`.

**Cost.** `$500,120,350` finds the record `Retainer $500,120,350` again, as does `$500`. That record has the structure of `Settlement $1,250,375`, so a rule that
rejects the first amount misses the second. The test that forbade the match now requires the fields first and the amount after them, and forbids it for `Deposit,$700,110`.

**Test.** `an_amount_after_a_first_line_with_commas_is_kept` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
