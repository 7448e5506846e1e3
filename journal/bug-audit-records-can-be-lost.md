# The audit log can lose its last records

Found by a model review. **This is still open.**

**How it shows.** A power failure or SIGHUP loses the last records. While the disk is stalled, records beyond 64 MiB are dropped
and counted.

**Cause.** `audit.rs` writes in the background without fsync, and the gateway does not handle SIGHUP.

**Fix to try.** Sync before replying, refuse requests while the buffer is full, and handle SIGHUP.

**Test.** None: a missing fsync shows only with a real power loss.
