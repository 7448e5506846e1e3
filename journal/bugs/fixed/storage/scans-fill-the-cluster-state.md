# Concurrent exports could make the cluster state exceed a frame

Found by a model tester, by reading.

**How it showed.** In the state machine alone, 520 scans of 32,768 objects, which is 1 TiB, gave a state of 274 MB. A frame has at most 256 MiB, so a gateway that starts could not have fetched it.
Ten times the data needs a tenth of the scans. It was not run on a cluster of that size.

**Cause.** Each export or backup has a session with the ID of every object, and only the number of sessions was bounded.

**Fix.** A scan that would bring the IDs of all scans above 4,194,304, or 64 MiB, is rejected, and its request gets 429. The first scan always opens.
Logs of earlier releases have `Task::LegacyScan`, which has no such limit, so they replay to the same state.

**Rejected.** Pinning by a range of log indexes needs no list, but changes the stored state and the garbage collection.

**Cost.** A cluster runs 128 exports and backups at once with 1 TiB, and 12 with 10 TiB. The protocol has one more rejection.

**Later objects.** Each open scan also pinned every later object, because it reads a snapshot that may be newer than its session. One backup at 8 puts a second
would have outlasted the frame. Now a scan commits `FixScan` once it has its snapshot, and pins nothing after that. Reading the state at exactly the session's index would
save that command, but gateways keep no history of snapshots, and one that loads runs skips indexes.

**Tests.** `scan_limits.rs` in `sealdex-client`.
