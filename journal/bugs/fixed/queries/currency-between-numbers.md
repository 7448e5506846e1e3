# `30 € 100` was read as `30` and `€100`

Found by a model tester.

**How it showed.** The query missed a text with "30 €" and the number 100.

**Cause.** A lone currency symbol always joined the next number.

**Fix.** Unless the symbol is `$` or `£`, the query is refused with both spellings.

**Test.** `a_currency_between_two_numbers_is_refused` in `crates/sealdex-text/tests/query_readings.rs`.
