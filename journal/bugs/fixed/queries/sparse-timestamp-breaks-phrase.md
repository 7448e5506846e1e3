# A timestamp after `to`, `was` or `and` broke a transcript's phrase

Found by a model tester. The fix of [spoken times](spoken-time-breaks-transcript-phrase.md) caused it.

**How it showed.** With a timestamp on every fifth line, `"drove straight to the warehouse"` was missed.

**Cause.** `remove_timestamps` judged each time alone, and kept one after such a word in both readings.

**Fix.** It judges the whole text, or a page of a PDF or a scan: unless all times follow such a word, the second reading has none.

**Cost.** In a transcript with both kinds of time, a phrase can also match across a spoken one.

**Test.** `a_sparse_timestamp_after_a_preposition_does_not_break_a_phrase` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
