# Deleted data is never purged while gateways keep restarting

Found by a model review.

**How it shows.** If gateways restart more often than every 60 s, or an eighth of the deadline, deleted content outlives the
deadline. A removed server never purges either.

**Cause.** The scheduler's timers start anew with the process. Nobody orders a removed server to delete its files.

**Fix.** Each periodic purge stores its time in the encrypted setting `purge-time`. A gateway that starts and finds it older than an eighth of the deadline seals and purges at once.
Before the first purge, the oldest run's time stands for it. Purging at every start was rejected: it deletes the files that other gateways are still reading.

A removed server still keeps its files, which the guarantee excludes. It has left the log, so it could learn of its removal only from other servers, and no server may make another delete data.

**Cost.** One small command for each periodic purge.

**Test.** `test_purge_continues_while_the_gateway_keeps_restarting` in `tests/known_bugs/test_purge.py`.
