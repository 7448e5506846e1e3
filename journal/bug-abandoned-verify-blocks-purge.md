# A `verify` that waits for a hung disk stops the purge on every server

Found by a model tester. **This is still open.**

**How it shows.** One server's disk hangs, and the operator interrupts `verify`. The healthy servers still store a deleted
document after three purge deadlines.

**Cause.** `verify` opens a scan session, which pins every object, and waits up to 6 hours for each server, also after its
client has gone.

**Fix to try.** Open the session only for the reads of objects, cancel on a disconnect, and report a server that makes no
progress.

**Test.** `test_purge_continues_after_verify_is_interrupted` in `tests/known_bugs/test_purge.py`, marked as expected to fail.
