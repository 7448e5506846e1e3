# Back after a sign-out showed the previous person's query

Found by a model tester.

**How it showed.** The address showed her query and document ID, and the page showed both to the next person who signed in.

**Cause.** Each history entry had its view in the address, and a page can change only the current entry.

**Fix.** Views are in `sessionStorage`, and a history entry has only a random key, in `history.state`. A sign-out clears that
storage. Each view has an owner, so it outlasts an expiry for the same person and not for another. Links keep their form: the page
moves a link's view into the storage when it loads. Hits are still links, and the results have one to the search.

**Other options.** Replacing each entry's address when it is left would keep the address bar usable as a link, but the browser's
list of visited pages records an address as soon as it is shown. Encrypting the view with a key of the gateway would let the next
person who signs in open it.

**What it does not cover.** The browser's list of visited pages can record a link that is opened from outside or in a new tab.

**Cost.** The address bar is no longer a link to the view: copy "Link" or the link of a hit.

**Test.** `test_history_has_no_query_after_a_sign_out`, `test_view_outlasts_an_expiry_only_for_the_same_caller` and
`test_links_open_a_search_and_a_document` in `crates/sealdex-gateway/web/tests/test_page.py`.
