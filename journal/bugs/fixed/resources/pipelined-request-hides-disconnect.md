# A large pipelined request hid a disconnect

Found by a model tester.

**How it showed.** A client sent a slow search and a put of 1 MB behind it, and closed. The search kept its permit and a core for up to 150 seconds. So did that of a client that half-closed, read what had arrived, and then closed.

**Cause.** The close waits behind unsent bytes, or follows a half-close, so the gateway sees nothing until it sends a byte. It had only [two to send](abandoned-search-keeps-running.md), and the client had read both.

**Fix.** While input is unread or has ended, the gateway sends one byte of `HTTP/1.1 100 Continue` every half second, and completes that interim response before the real one. A closed socket answers the next byte with a reset.
The first seven bytes begin every response, so a read that ends within 3 seconds has no interim response, and neither has a client that waits with an open connection.

**Limit.** HTTP/1.0 has no interim responses. Its seven bytes are sent at doubling intervals, the last after 74 seconds (calculated).

**Rejected.** One probe, sent when input stays unread after the search's own body: a client that reads it is no longer noticed. Doubling intervals for all clients: an abandoned search would run as long again as its client had waited.

**Tests.** `test_abandoned_search_stops_within_a_long_text`, `test_search_stops_when_a_client_reads_and_closes_behind_a_large_request` and `test_client_that_half_closes_gets_the_reply_to_a_slow_search` in `tests/known_bugs/test_limits.py`.
