# A client that stops reading is never disconnected

Found by a model tester. **This is still open.**

**How it shows.** Eight unread backups keep their slots and memory past the documented 300 s, so that user's further backups get
429.

**Cause.** The producer times out, but its failure waits behind the full channel, whose chunks hold the permit (`response.rs`).

**Fix to try.** Add a write timeout to `MonitoredStream`.

**Test.** `test_unread_backups_release_their_slots_after_300_seconds` in `tests/known_bugs/test_limits.py`, marked as expected
to fail, not strictly, since timing decides. The test advances the gateway's clocks with libfaketime.
