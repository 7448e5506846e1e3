# A visible match is not marked, and is called hidden

Found by a model tester. **This is still open.**

**How it shows.** For Thai, full-width letters, half-width kana or decomposed Korean, the page says that the match is in text
that is not shown.

**Cause.** Probably, `query/highlight.rs` folds after it splits the text.

**Fix to try.** Tokenize as the analyzer does.

**Test.** `test_visible_match_is_marked` in `tests/known_bugs/test_page.py`, marked as expected to fail.
