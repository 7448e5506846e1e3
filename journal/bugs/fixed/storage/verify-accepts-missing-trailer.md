# A replica without its last 64 bytes passes `verify`

Found by a model tester.

**How it shows.** A segment file is truncated by exactly its trailer. `verify` passes and nothing repairs it. By reading, it
cannot be copied, so as the last replica it blocks repair.

**Cause.** `read_trailer` takes such a file for one of an earlier release, and its length is never compared with the catalog's.

**Fix.** Every check of a segment compares the length of its file with that in the catalog.

**Test.** `test_replica_without_its_trailer_is_reported_or_repaired` in `tests/known_bugs/test_storage.py`.
