# A sign-out could leave another tab's token valid

Found by a model tester.

**How it showed.** The first sign-ins of two tabs overlapped, or four other people signed in between them. After a sign-out in one
tab, the other's token worked until it expired.

**Cause.** Each callback overwrote one cookie with the browser's sessions, and that cookie listed only four people.

**Fix.** Each session has a cookie of its own, so no callback overwrites another's. A browser keeps eight. A further sign-in revokes
the oldest session before it deletes that cookie. The earlier cookie has the same prefix, and is read as one more.

**Rejected.** A browser ID that `/v1/sign-on/start` sets: two starts race for it in the same way, and it does not say which people to revoke.

**Cost.** About 150 bytes of cookies for each session. The ninth person on one browser signs out the first.

**Tests.** `test_sign_out_ends_a_tab_whose_sign_in_overlapped` and `test_sign_out_ends_a_tab_from_before_other_people` in
`tests/known_bugs/test_access.py`.
