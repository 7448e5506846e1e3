# `™` and `℠` break phrases

Found by a model tester. **This is still open.**

**How it shows.** `"acme widget"` misses "Acme™ Widget". In sample contracts, 33 of 41 phrases across `™` missed their document.

**Cause.** NFKD turns the sign into the word `tm`, which takes a position (`fold.rs`).

**Fix to try.** Drop both signs when folding, with a new analyzer version.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
