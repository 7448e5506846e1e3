# Concurrent exports could make the cluster state exceed a frame

Found by a model tester, by reading. **Open for objects that are added while the scans run.**

**How it showed.** In the state machine alone, 520 scans of 32,768 objects, which is 1 TiB, gave a state of 274 MB. A frame has at most 256 MiB, so a gateway that starts could not have fetched it.
Ten times the data needs a tenth of the scans. It was not run on a cluster of that size.

**Cause.** Each export or backup has a session with the ID of every object, and only the number of sessions was bounded.

**Fix.** A scan that would bring the IDs of all scans above 4,194,304, or 64 MiB, is rejected, and its request gets 429. The first scan always opens.
Logs of earlier releases have `Task::LegacyScan`, which has no such limit, so they replay to the same state.

**Rejected.** Pinning by a range of log indexes needs no list, but changes the stored state and the garbage collection.

**Cost.** A cluster runs 128 exports and backups at once with 1 TiB, and 12 with 10 TiB. The protocol has one more rejection.

**What remains.** The limit is checked only when a scan opens. Each open scan also pins every later object (`commit_objects`), because it reads a snapshot that may be newer than its session.
So the state grows by 16 bytes for each open scan and new object: 192 scans that open on an empty cluster and outlast an import of 1 TiB hold 6.3 million IDs, and about 520 fill a frame.
A gateway that starts could then not fetch the state until scans end. No data is lost. This was shown in the state machine alone.
No fix was attempted, because none is small. Refusing the update would let slow readers stop all writers, and closing scans would abort backups. A command that ends the pinning once the scan has its snapshot would do, with a change of the protocol.

**Tests.** `scans_are_refused_before_their_object_ids_fill_a_frame` in `sealdex-client`. Expected to fail there: `open_scans_stay_within_their_limit_during_an_import`.
