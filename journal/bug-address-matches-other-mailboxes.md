# `from:` and `to:` with an address return other people's mail

Found by a model tester. **This is still open.**

**How it shows.** `from:ann@example.com` also returns the mail of `mary.ann@example.com` and `ann@example.com.au`, and its
exclusion drops that mail.

**Cause.** The value is searched as a phrase.

**Fix to try.** Index each whole address as a term of its field.

**Test.** `test_address_matches_only_its_mailbox` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
