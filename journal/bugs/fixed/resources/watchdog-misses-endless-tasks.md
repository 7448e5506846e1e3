# The watchdog misses a task that never ends

Found by a model review, and seen by a model tester: `stalled_tasks` stayed empty while a seal blocked all updates.

**Cause.** The watchdog took every wake-up for progress, ignored all time during any build, and forgot a task when it failed.

**Fix.** The status also lists the seal once the tail has not advanced for 60 s, whichever gateway has claimed it; any task that has
run for 10 minutes; and a merge or rebuild that has failed for 10 minutes and is still due. These are not cancelled: a build
cannot be stopped, so a second one would double the memory, and a slow machine would never finish a long one.

**Tests.** `endless_retry_and_endless_build_are_reported` and `seal_is_reported_while_the_tail_does_not_advance` in
`indexer/watchdog.rs`. Failed attempts have since moved to [a table of their own](../../../decisions/resources/panics.md).
