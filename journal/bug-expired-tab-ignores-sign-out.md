# A tab whose sign-in has expired ignores a sign-out

Found by a model tester. **This is still open.**

**How it shows.** After a sign-out in another tab, it still shows the person's name, file names and labels.

**Cause.** `isSignOutPending` in `session.js` needs a credential.

**Fix to try.** Clear every tab that has shown that person's data.

**Test.** `test_sign_out_clears_a_tab_whose_sign_in_has_expired` in `tests/known_bugs/test_page.py`, marked as expected to fail.
