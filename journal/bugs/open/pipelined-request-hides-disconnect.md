# A large pipelined request hid a disconnect

Found by a model tester. **Fixed, except for a client that reads the start of the reply before it closes.**

**How it showed.** A client sent a slow search and a put of 1 MB behind it, and closed. The search ran on at a full core.

**Cause.** Since [the fix for large bodies](../fixed/resources/abandoned-search-keeps-running.md), the reply's first byte was sent only after the client's FIN. The gateway's receive buffer was full, so the FIN waited behind unsent bytes.

**Fix.** There are two probes: the `H` of `HTTP` at any unread input, and the `T` at the FIN. A client that closes without having read the first resets the connection, and one that has read it answers the second with a reset.

**Rejected.** One probe, sent when input stays unread after the search's own body. A client that reads it behind a small pipelined request would no longer be noticed.

**What remains.** A client that reads the `H` and closes behind a request that fills the receive buffer sends neither a FIN nor a reset. Nor does one that half-closes, reads `HT` and then closes.
Only further bytes would show that, and only seven are known before the reply. The search keeps its permit and ends at its timeout of 150 seconds. No data is lost.

**Tests.** `test_abandoned_search_stops_within_a_long_text` in `tests/known_bugs/test_limits.py`.
Expected to fail: `test_search_stops_when_a_client_reads_and_closes_behind_a_large_request` there.
