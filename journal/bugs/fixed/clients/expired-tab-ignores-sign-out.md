# A tab whose sign-in had expired ignored a sign-out

Found by a model tester.

**How it showed.** After a sign-out in another tab, it still showed the person's file names and labels, and kept her query.

**Cause.** `isSignOutPending` in `session.js` needed a credential.

**Fix.** Every tab records the time of the last sign-out when it opens, and clears its page and its storage when that time
changes. A tab without a token does not repeat a confirmed sign-out, which could only revoke the tokens of the next person.

**Cost.** None.

**Test.** `test_sign_out_clears_a_tab_whose_sign_in_has_expired` in `crates/sealdex-gateway/web/tests/test_page.py`.
