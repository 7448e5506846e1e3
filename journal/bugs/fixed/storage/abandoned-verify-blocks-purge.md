# A `verify` that waits for a hung disk stops the purge on every server

Found by a model tester.

**How it shows.** One server's disk hangs, and the operator interrupts `verify`. The healthy servers still store a deleted
document after three purge deadlines.

**Cause.** `verify` opens a scan session, which pins every object, and waits up to 6 hours for each server, also after its
client has gone.

**Fix.** `verify` opens no session. It lists the objects after the servers have answered, and ignores a failed read of one that has left the catalog since.
Opening the session only for those reads was rejected, since they take hours in a large cluster. `verify` itself still waits for a disk that hangs.

**Test.** `test_purge_continues_after_verify_is_interrupted` in `tests/known_bugs/test_purge.py`.
