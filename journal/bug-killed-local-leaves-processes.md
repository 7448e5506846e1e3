# Servers outlive a `sealdex local` that is killed while it starts them

Found by a model tester. **This is still open.**

**How it shows.** After a SIGKILL within milliseconds of their start, some servers keep running, and hold their ports and
directories.

**Cause.** `watch_supervisor` runs unsupervised if nobody holds the lock when the child starts.

**Fix to try.** Pass a flag to the children that makes a free lock mean "exit".

**Test.** `test_no_process_outlives_local_that_is_killed_at_its_start` in `tests/known_bugs/test_storage.py`, marked as expected
to fail, not strictly, since timing decides.
