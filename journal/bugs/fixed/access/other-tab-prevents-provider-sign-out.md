# With other tabs open, a sign-out left the provider's session

Found by a model tester.

**How it showed.** With three signed-in tabs, 7 of 33 sign-outs showed the sign-in form and not the provider's sign-out page.
Sealdex's tokens were revoked, but the firm account stayed signed in.

**Cause.** Another tab revoked the shared session first. The gateway returned `end_session_url` only for a valid token, so the
clicked tab got 401. A sign-out after an expiry had the same result.

**Fix.** The gateway also returns the URL if the token is invalid and a session cookie is valid. That alone is not enough: the
first reply deletes the cookie with the ID token, which Okta needs, and a tab does not repeat a sign-out that another has completed.
So the tab that gets the reply posts the URL on a `BroadcastChannel`. `localStorage` would retain the ID token.

**Cost.** `POST /v1/sign-out` with an invalid token and a valid session cookie returns 200 instead of 401.

**Test.** `test_sign_out_opens_the_provider_if_another_tab_is_first` and `test_expired_sign_in_offers_a_sign_out` in `crates/sealdex-gateway/web/tests/test_page.py`.
