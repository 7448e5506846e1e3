# Soft hyphens between words, and the letter U+02BB, hide matches

Found by a model tester. **This is still open.**

**How it shows.** `pocket` misses "out-of-pocket" whose hyphens are U+00AD, as in two sample contracts. `Hawai'i` misses that
name with U+02BB.

**Cause.** By reading, a soft hyphen is always removed, and U+02BB counts as a letter.

**Fix to try.** Index both readings of a soft hyphen, and fold U+02BB to an apostrophe.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
