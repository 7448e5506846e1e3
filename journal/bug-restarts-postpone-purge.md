# Deleted data is never purged while gateways keep restarting

Found by a model review. **This is still open.**

**How it shows.** If gateways restart more often than every 60 s, or an eighth of the deadline, deleted content outlives the
deadline. A removed server never purges either.

**Cause.** The scheduler's timers start anew with the process. Nobody orders a removed server to delete its files.

**Fix to try.** Derive the age of a deletion from the log, and let a server delete its files when it learns of its removal.

**Test.** `test_purge_continues_while_the_gateway_keeps_restarting` in `tests/known_bugs/test_purge.py`, marked as expected to
fail, not strictly, since timing decides.
