# An abbreviation with spaces is not joined if it has a V

Found by a model tester.

**How it showed.** `RAV` misses "R. A. V. v. St. Paul".

**Cause.** `tokenizer.rs` takes every `V.` for "versus".

**Fix.** Folding keeps the case of an initial `V.`, which then continues an abbreviation. Since captions are in capitals, the initials on
either side are words too. A query without capitals has both readings.

**Rejected.** Both readings of every `v.` would make `VAT` find "v. A. T. & T.", and `USV` every "U. S. v.".

**Test.** `a_capital_v_is_an_initial_or_separates_parties` in `crates/sealdex-client/src/tests/spellings.rs`.
