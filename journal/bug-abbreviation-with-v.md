# An abbreviation with spaces is not joined if it has a V

Found by a model tester. **This is still open.**

**How it shows.** `RAV` misses "R. A. V. v. St. Paul".

**Cause.** `tokenizer.rs` takes every `V.` for "versus".

**Fix to try.** Index both readings.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
