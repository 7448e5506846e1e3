# A link was discarded after an earlier sign-out

Found by a model tester.

**How it showed.** A tab left the page, and someone signed out in another tab. A link that was then opened in the first tab gave an empty
page after the sign-in. It was a regression of clearing tabs without a credential.

**Cause.** The page stored the link's view, and then applied the pending sign-out, which clears the tab's storage.

**Fix.** It stores the view after clearing the storage.

**Cost.** None.

**Test.** `test_link_opens_in_a_tab_from_before_a_sign_out` in `crates/sealdex-gateway/web/tests/test_page.py`.
