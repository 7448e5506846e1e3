# A client that stops reading is never disconnected

Found by a model tester.

**How it showed.** Eight unread backups kept their slots and memory past the documented 300 s, so that user's further backups got
429.

**Cause.** The producer timed out, but its failure waited behind the full channel, whose chunks hold the permit (`response.rs`).
A response without a producer had no timeout at all.

**Fix.** The socket has a write timeout of 300 s, below TLS, from `tokio-io-timeout`. The failed write ends the connection, which drops the response.

**Test.** `test_unread_backups_release_their_slots_after_300_seconds` in `tests/known_bugs/test_limits.py`. It advances the gateway's clocks with libfaketime.
