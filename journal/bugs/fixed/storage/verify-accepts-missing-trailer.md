# A replica without its last 64 bytes passes `verify`

Found by a model tester.

**How it shows.** A segment file is truncated by exactly its trailer. `verify` passes and nothing repairs it. By reading, it
cannot be copied, so as the last replica it blocks repair.

**Cause.** `read_trailer` takes such a file for one of an earlier release, and its length is never compared with the catalog's.

**Fix.** Every check of a segment compares the length of its file with that in the catalog.

**Test.** `test_replica_without_its_trailer_is_reported_or_repaired` in `tests/known_bugs/test_storage.py`.
**It returned once,** in a CI run under load, and not in 12 runs after it. By reading, a server that has just restarted checks only the segments that it has applied, and the gateway ignored a replica
that it could not read, because the server's check would find it. The gateway now reports that itself: `verify_reports_an_unreadable_replica_that_its_server_has_not_checked` fails without the change.
