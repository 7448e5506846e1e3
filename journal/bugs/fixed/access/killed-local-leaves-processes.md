# Servers outlive a `sealdex local` that is killed while it starts them

Found by a model tester.

**How it shows.** After a SIGKILL within milliseconds of their start, some servers keep running, and hold their ports and
directories.

**Cause.** `watch_supervisor` runs unsupervised if nobody holds the lock when the child starts.

**Fix.** The supervisor sets `SEALDEX_SUPERVISED` for its children, which then exit if the lock is free. A flag would have been recorded in
`cluster.json`, whose commands must also run without a supervisor.

**Test.** `test_no_process_outlives_local_that_is_killed_at_its_start` in `tests/known_bugs/test_storage.py`.
