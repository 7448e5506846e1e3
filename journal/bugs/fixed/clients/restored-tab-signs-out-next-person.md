# A tab from before a sign-out signed out the next person

Found by a model tester.

**How it showed.** Ann's tab went to another site. She signed out in another tab, and Bob signed in. When the first tab returned to the
page, Bob's token was revoked.

**Cause.** The tab sent its sign-out with the browser's cookies, and the gateway revokes every session that they name.

**Fix.** The page sends the cookies only while the sign-out is unconfirmed. Later, a tab revokes only its own token.

**Cost.** None known.

**Test.** `test_tab_from_before_a_sign_out_keeps_the_next_session` in `crates/sealdex-gateway/web/tests/test_page.py`.
