# Back after a sign-out shows the previous person's query

Found by a model tester. **This is still open.**

**How it shows.** The address shows her query and document ID, which the next person at that computer can read.

**Cause.** Only the current entry of the history is cleared.

**Fix to try.** Keep views in session storage, with only a key in the address.

**Test.** `test_back_after_sign_out_shows_no_query` in `tests/known_bugs/test_page.py`, marked as expected to fail.
