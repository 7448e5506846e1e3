# In a nested proximity, one word serves as both operands

Found by a model tester. **This is still open.**

**How it shows.** "Give written notice now" matches `notice w/10 ("written notice" OR (30 w/2 days))`, although it matches
neither alternative.

**Cause.** `query/check.rs` allows any overlap once either operand contains a proximity.

**Fix to try.** Decide the overlap for each span.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
