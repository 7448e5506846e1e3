# `&` without spaces makes a phrase instead of a conjunction

Found by a model tester.

**How it showed.** `"lease"&"rent"` and `lease&&rent` miss a text that has both words apart, with status 200.

**Cause.** The lexer takes `&` for an operator only between spaces, and the analyzer drops it as punctuation.

**Fix.** `&&` inside an operand, `&` beside a quotation mark and `+` between two are refused with both spellings. `AT&T` stays a word.

**Test.** `a_conjunction_without_spaces_is_refused` in `crates/sealdex-text/tests/query_readings.rs`.
