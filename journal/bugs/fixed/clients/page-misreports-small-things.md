# The page misreported traffic and some failures

Found by a model tester. The tests are in `crates/sealdex-gateway/web/tests/test_page.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "What the servers saw" showed 2 KiB where they sent 84 KB | The searches for the count and for the explanation were not traced | The page traces the count, and says so while it is missing. The gateway appends the messages of the explanation to the trace | `test_trace_covers_the_count`, `test_explanation_is_traced` |
| "Not saved" after a proxy's 500 or 524 for a put that had applied | Only 502 and 504 counted as ambiguous | So do 500 and every 5xx without the gateway's error code. They are retried under the same `Idempotency-Key` | `test_upload_that_a_proxy_fails_is_not_called_unsaved` |
| Delete and Upload waited without end for a paused gateway | No request had a timeout | After 5 seconds, a request probes a route that needs no server, and is aborted if that has no reply in 15 seconds | `test_requests_to_a_paused_gateway_time_out` |
| No Sign out after an expiry, so the next click entered as the same person | The button needed a credential, although the provider's session outlasts that | The sign-in form offers it from a sign-in at the provider until a sign-out | `test_expired_sign_in_offers_a_sign_out` |
| "Newest first" listed Aug 2 above Aug 3 | The order is by instant, and the day is shown in the writer's time zone | In that order, a hit also shows its day in UTC where that differs, from the new field `utc_date` | `test_newest_first_shows_the_utc_day_where_it_differs` |
| "Failed to fetch" stayed after a successful download | Nothing cleared the error, which was the browser's own for an interrupted body | Each download clears it, and it has the page's wording | `test_repeated_download_clears_the_error_of_an_interrupted_one` |

**Other options.** A fixed timeout would also end the OCR of a long scan, or a search that waits for a complete answer. Sorting by the
written day would put an older message above a newer one.

**Cost.** Traced searches are not batched, so the terms of a traced explanation are searched in turn. They are shuffled first, as a
batch is, because servers see their order. Behind a load balancer, the probe can reach another gateway than the request, and then the
balancer's own timeout applies.
