# Pacing small batches

**Problem.** At 3,000 searches a second nearly every search was its own batch, with 2.6 to 3.4 calls. Each call wakes a server and then the gateway.

| Option | Result |
|---|---|
| A fixed millisecond between batches | 1.3 calls instead of 2.3 on a loaded machine, but by calculation a caller that waits for each answer stays under 1,000 searches a second |
| The same, above some rate of searches | Not built. One fast sequential caller exceeds that rate too |
| **Wait for as many searches as were recently concurrent, up to 8 and to 1 ms after the previous start** | Kept |

The estimate rises when a search arrives while a batch runs, and falls by an eighth with each batch. So a closed loop of a few callers forms one batch that starts
as soon as the last has arrived, and a single caller never waits. This replaces the rule that only batches of [one or two searches](batch-pipelining.md#overlapping-sparse-batches) overlap.

`day` without updates, with worker scaling and [this method](../../measurements/search-costs.md). Runs in which the host stalled the machine are left out.

| Longest spacing | µs a search | Calls | p50, ms | p99, ms |
|---|---|---|---|---|
| None | 498; 482; 547 | 2.8 to 3.2 | 1.4 to 1.5 | 3.0 to 3.5 |
| **1 ms** | 379; 333; 388 | 1.2 to 1.5 | 1.7 to 2.0 | 3.4 to 4.0 |
| 2 ms | 340; 301 | 0.8 | 2.2 to 2.5 | 4.4 to 4.6 |

The median rises by only 0.3 to 0.5 ms, probably because the reply waits for the audit log's fsync anyway.

## A precise timer

tokio rounds a deadline up to a millisecond, and then the timeout of its poll, so a batch that no further search reached waited up to 2 ms longer. It now waits for a `timerfd`.
By itself that [gains](../../measurements/search-costs.md#the-p99-of-texts) 0.2 to 0.3 ms at the median and 0.2 to 0.5 ms at p99, with CPU time unchanged within the noise.
A spacing of 0.6 ms had 1.3 calls a search instead of 1.1 and no better p99, in one run.
