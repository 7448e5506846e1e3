# A range misses zero-padded labels

Found by a model tester. **This is still open.**

**How it shows.** `month:8..11` returns `month:10`, but not `month:08`.

**Cause.** `query/range.rs` lists the values in the width of the first only.

**Fix to try.** Also list each value in the width of the last.

**Test.** `test_range_matches_padded_numbers` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
