# `&` without spaces makes a phrase instead of a conjunction

Found by a model tester. **This is still open.**

**How it shows.** `"lease"&"rent"` and `lease&&rent` miss a text that has both words apart, with status 200.

**Cause.** The lexer takes `&` for an operator only between spaces, and the analyzer drops it as punctuation.

**Fix to try.** Refuse both forms, with the two spellings.

**Test.** `test_ampersand_without_spaces_is_an_operator_or_refused` in `tests/known_bugs/test_queries.py`, marked as expected to
fail.
