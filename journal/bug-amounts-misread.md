# `$0` misses `$0.00`, and `$2` finds a 2 before a redacted amount

Found by a model tester. **This is still open.**

**How it shows.** `$0` and `$0.00` do not match each other. `$2` finds "Year 2 $[***]".

**Cause.** `amount.rs` removes the leading zero before the zero cents, and gives a `$` to the preceding number unless a digit
follows.

**Fix to try.** Remove the cents first. Take a `$` after a space as trailing only if no `[`, `*` or `_` follows.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
