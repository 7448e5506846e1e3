# An old disk undoes acknowledged updates while everyone who knows of them is down

Found by a model review. **This is still open.**

**How it shows.** One server of three misses a delete. A second returns with a disk from before it, the third is down, and the
gateway starts with an empty data directory. The two servers elect a leader and serve the deleted document. In one of two runs
it stayed so after the intact server returned.

**Cause.** A rollback is detected only by a server or gateway that knows of the lost entries. Without one, this state equals a
majority that restarts normally, which is promised to serve.

**Fix to try.** The stale period cannot be removed without giving up that restart. When the intact server returns, stop and
report the fork instead of overwriting its entries.

**Test.** `test_delete_survives_old_disk_while_its_witnesses_are_down` in `tests/known_bugs/test_storage.py`, marked as expected
to fail.
