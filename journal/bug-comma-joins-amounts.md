# An amount in a CSV field merges with the digits of the next field

Found by a model tester. **This is still open.**

**How it shows.** `$500` misses `Acme,$500,2031-03-04`, and `$40,250` finds the two fields `$40` and `250`. The second release
found these amounts.

**Cause.** `tokenizer.rs` takes any comma between digits for part of one number.

**Fix to try.** Index both readings of a comma, and do not join a group that is not three digits long.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
