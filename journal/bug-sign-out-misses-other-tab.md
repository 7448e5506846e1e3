# A sign-out can leave another tab's token valid

Found by a model tester. **This is still open.**

**How it shows.** The first sign-ins of two tabs overlap, or four other people sign in between them. After a sign-out in one
tab, the other's token works until it expires. A tab that is open revokes its own token.

**Cause.** Each callback without an entry in the sessions cookie gets a random session, and overwrites the cookie, which lists
only four people.

**Fix to try.** Set a browser ID in `/v1/sign-on/start`, and derive the session from it.

**Test.** `test_sign_out_ends_a_tab_whose_sign_in_overlapped` and `test_sign_out_ends_a_tab_from_before_four_other_people` in
`tests/known_bugs/test_access.py`, marked as expected to fail.
