# `client: acme` matched any text with both words

Found by a model tester.

**Symptom.** It returned another client's memo, and `-client: acme` dropped that memo.

**Cause.** The parser united the label with the conjunction of the words, to serve both a stray space and pasted text.

**Fix.** A space on either side of the colon is refused, with the label and the phrase as spellings. `year: 1950..2000` stays
a range, which no text is.

**Cost.** Pasted text with a colon needs its quotes.

**Tests.** `a_label_with_a_space_at_its_colon_is_refused` in `crates/sealdex-text/tests/query_readings.rs`.
