# An expiry with two fractions is accepted

Found by a model tester. **This is still open.**

**How it shows.** `2999-01-01T00:00:00.5.5+02:00` gets 200 instead of 400.

**Cause.** Probably, humantime ignores what follows a fraction.

**Fix to try.** Parse the expiry strictly.

**Test.** `test_expiry_with_two_fractions_is_refused` in `tests/known_bugs/test_access.py`, marked as expected to fail.
