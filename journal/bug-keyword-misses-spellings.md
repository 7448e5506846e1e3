# `keywords`, `any_of` and `exclude` miss spellings of hyphenated and dotted words

Found by a model tester. **This is still open.**

**How it shows.** `attorney-client` misses that word across a line end, and `U.S.C.` misses `USC` and `U. S. C.`. The same words
in `query` match. A rule that denies such a word misses them too.

**Cause.** `query/text.rs` looks up only the compound's term, and `compound.rs` splits at a line end before it forms compounds.

**Fix to try.** Index the compound across a hyphenated line end, and let an abbreviation match its joined word.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
