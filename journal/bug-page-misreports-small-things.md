# The page misreports traffic and some failures

Found by a model tester. **This is still open.**

**How it shows.** "What the servers saw" showed 2 KiB where they sent 84 KB. Each seen once: no timeout with a paused gateway;
"not saved" after a proxy's 500 for a put that applied; no Sign out after an expiry; "Newest first" across time zones; a stale
"Failed to fetch".

**Cause.** The searches for the count and the explanation are not traced. The other causes were not looked for.

**Fix to try.** Trace all searches of a view. Reproduce the others first.

**Test.** `test_every_search_of_a_view_is_traced` and `test_upload_that_a_proxy_answers_with_500_is_not_called_unsaved` in
`tests/known_bugs/test_page.py`, marked as expected to fail. The other four have no test.
