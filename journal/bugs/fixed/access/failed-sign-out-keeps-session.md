# A sign-out without a connection let the next person in

Found by a model tester.

**How it showed.** A user signed out while the gateway was down and saw the browser's error page. The next person's sign-in
entered as her, without a password.

**Cause.** Only the gateway set the cookie that forces a login, and the warning was shown only after a reload.

**Fix.** The page sets that cookie itself, shows the warning without a reload, and repeats the sign-out until it is confirmed. If
the tab is closed first, the next load of the page sends it, and the gateway revokes the tokens that the browser's cookie names. A
sign-in ends the repeats, which would otherwise revoke the new token.

**Other options.** Repeating the sign-out only at the next load would miss a link straight to `/v1/sign-on/start`.

**Cost.** None.

**Test.** `test_sign_out_without_a_connection_warns_and_is_completed_later` in `crates/sealdex-gateway/web/tests/test_page.py`.
