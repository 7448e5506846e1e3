# Background work still raises the p99 more than twofold

Found by a model, with `experiments/background/trace_background.py`. [The decision](../../decisions/resources/background-pacing.md) has the figures.

**Symptom.** Beside a compaction, the p99 of searches is 14 to 17 ms instead of 4. While two of five servers are refilled over one shared link of 1 Gbit/s, searches take up to 4 s for the first
ten seconds, and up to 1% get 429. At 3 Gbit/s none fails, and the p99 is 80 ms.

**Probable cause.** The pacer only spaces the repairs of objects, and the reads of rebalancing. Each then moves up to 33 MiB and its fragments at the link's full speed. Merges send their objects likewise, within a window of 8 MiB.

**What a fix needs.** A fragment is one message, and a reader hedges by time. So those bytes must be paced in the connection, and hedges must follow its progress.

**Test.** None: it is a latency that only the experiment shows.
