# An ID token with another client's `azp`, a future `nbf` or an empty `sub` signs in

Found by a model tester. **This is still open.**

**How it shows.** The provider must have signed such a token for this audience and nonce. A group that is a JSON number is also
dropped, so by reading its wall does not apply.

**Cause.** `access/provider.rs` does not check those claims.

**Fix to try.** Refuse these tokens, and read a numeric group as its digits.

**Test.** `test_invalid_id_token_is_refused` in `tests/known_bugs/test_access.py`, marked as expected to fail.
