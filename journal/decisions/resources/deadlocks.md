# Permits and stalled tasks

**Problem.** After two batches of 12 files of 20 MB, the merge never ended. Every large transfer then hung, and
later every update got 429. The merge read its source objects through `buffer_unordered`. While it waited for an
upload, nothing polled that stream, and its reads held the transfer permits that the upload needed.

| Option | Verdict |
|---|---|
| Separate permits for reads and writes | The parked reads would still block other readers, and run into their timeouts |
| Read one object at a time | Loses the overlap of reading and writing |
| Spawn each read, so that it ends whatever its consumer does | Chosen |

The test `merge_repacks_more_large_files_than_may_be_in_transfer` timed out after 100 s before, and takes 5 s.

## The other permits that are held across an await

| Permit | Why it cannot deadlock |
|---|---|
| Transfer bytes, elsewhere | Held by spawned tasks, or by futures that are collected without a pause. A holder waits only for the network |
| Build weight, then upload slots | Always taken in that order, by futures that are polled together |
| Merge permits, then the memory budget | Taken in that order, before the task claims a session or takes any other permit. Seals and small merges do not wait for memory |
| Upload groups | Held by a spawned task, whose objects are too small to need transfer bytes or wait only for them |
| A transfer's share of the budget | It grows while it is held, so two transfers can wait for each other. The later one then gets an error (`journal/bugs/fixed/resources/transfers-wait-for-each-other.md`) |

## Detecting a stall

A progress counter would have to pass through every read, write and build. But every network call has a timeout, so
a healthy task is woken every few seconds, and a deadlocked one never. The watchdog counts the seconds without a
wake-up in which no segment is being built. It lists the task in `status` after 15, and cancels it after 120. It
does not detect a task that retries forever.
