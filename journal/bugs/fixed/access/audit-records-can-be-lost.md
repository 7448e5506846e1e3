# The audit log could lose its last records

Found by a model review.

**How it showed.** SIGHUP lost the last records, and a power failure all that the kernel had not written. While the disk failed, requests beyond 64 MiB
of records were served and only counted.

**Cause.** `audit.rs` wrote in the background without fsync, and the gateway did not handle SIGHUP.

**Fix.** Every reply waits until its record is written and synced, and concurrent requests share one fsync. If the write fails, or takes 30 s, a read gets 503 and an update 504
instead of its reply. Until a write succeeds, new requests and `/health` get 503. SIGHUP shuts a process down like SIGTERM, unless `nohup` ignores it.

A first fix synced every 200 ms and made only admin requests and exports wait, so a crash still lost searches, gets and updates. Waiting for the write without the fsync would survive a crash but no power failure.

**Cost.** The gateway's disk is now on the path of every request, which waits for one or two fsyncs. On the shared test machine an append with its fsync took 0.4 ms at the median and 4 ms at the 90th percentile.
Searches on one machine [became slower](../../../measurements/cost-of-correctness-fixes.md#padded-segments-and-the-fsync-of-the-audit-log), above all at p99.
A gateway whose disk is full or fails serves nothing, where it served about 350,000 further requests.

A request that a crash interrupts has no record, and no reply. An update among those may have applied.

**Tests.** `audit.rs` in `crates/sealdex-gateway/tests/http`, `records_survive_a_write_error_and_a_full_buffer_refuses_requests`, and the tests with SIGHUP and SIGKILL in `tests/known_bugs/test_access.py`.
No test shows the fsync, which needs a real power loss.
