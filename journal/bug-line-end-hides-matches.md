# A line end or an invisible character hides proximities, amounts and Korean words

Found by a model tester. **This is still open.**

**How it shows.** A word that is hyphenated at a line end counts as two in a proximity. `"pay $ 500"` misses a line end after
the symbol, `$700` misses U+200B there, and a Korean word misses a line end inside it.

**Cause.** Distances count tokens, not joined words. The padding of an amount includes neither character, and a line end is a
Korean space.

**Fix to try.** Remove invisible characters when folding, index both readings at a line end, and subtract the breaks of joined
words from a distance.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
