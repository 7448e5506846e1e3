# Separate cores for searches and builds

## Problem

At 3,000 searches a second on 16 cores, a compaction or an import still raised the p99 of `firm` by
[1.8 to 2.3 times](../search/search-pauses.md). The target is 2. Builds were confined to five cores, but Linux
could still wake request threads on those. **This first version met the target narrowly for imports,
and missed it for a compaction.** [Traces of the slow runs](background-cores.md) led to its replacement.

## Change

While a process answers many reads and `/proc/stat` shows low-priority work on the bulk cores, its
request threads use only the other cores. That file also shows a server the builds of a gateway on
the same machine. Below 12 cores nothing changes, because a gateway's eight threads would have to share cores.
The load generator now follows the same rule. That part changes the test, not the product.

Single runs of 3 to 14 s with 1,000,000 documents and the tuning seed, on an EPYC virtual machine with Linux 7.3:

| `firm` p99, ms | Alone | During imports | During a compaction |
|---|--:|--:|--:|
| Before | 2.16 | 2.80 | |
| The same cluster, with affinities set from outside | 1.81 | 2.48; 2.22 | 1.93 |
| The rule in servers and the gateway (no LTO) | 1.78 | 2.46 | 2.25 |
| and in the generator (no LTO) | 1.78 | 2.00 | 2.16 |

In a scheduler trace of imports with separate cores, 75 of 110,000 wake-ups of request threads waited
over 0.4 ms, and 66 of those waited for an idle virtual CPU.

Three alternating runs before and after the change showed nothing, because the machine had become
busy: p99 without background work ranged from 1.8 to 14 ms. During imports it was 5.7, 5.1 and 8.8 ms
before and 6.9, 11.3 and 5.6 after; during a compaction 10.3, 16.1 and 10.3 before and 9.1, 13.4 and 2.2 after.
So the gain rests on the single runs above.

## The final runs did not confirm the margin

I expected ratios of 1.1 to 1.4. On an idle, older machine with Linux 6.18, the two uncontended
final runs gave 1.74 and 1.97 for imports, and 3.67 and 2.97 for a
compaction. The previous commit was not run on that machine, so the change's effect there is not known.

My trials had two gaps besides the machine. No updates preceded their compactions, and their searches
ended 7 to 10 s before the compaction did. The final runs include its end, where servers delete the
old segments and the next compaction starts. One run that should have located the slow seconds was too
disturbed to read (8.7 ms alone, 20 ms during the compaction).

## Timelines of three compactions

Three more runs on an idle machine, with the tuning seed, had a p99 of 1.68, 1.84 and 1.80 ms alone, and 14.1, 3.57 and 3.25 ms during
the compaction. `peak` had 2.30, 2.38 and 2.42 ms. **The compaction's end was a wrong guess.** In the slow run, seconds 8 to 15 of 17 each had a
p99 of 8 to 26 ms, while p50 stayed within 1.6 ms and the virtual CPUs did not wait for the host. The other two runs had no second above 6.6 ms.
So the cause comes and goes between runs, and is not known. A scheduler trace of a slow run is the next step.

## Memory of two builds

Two builds of the largest size had needed 8.2 GiB, against a target of 4 GiB for each. A merge held
each record twice until its upload ended: in the input buffer and in the serialized run. Records now
point into the serialized run. The table has the gateway's `VmHWM` with one server and 3,300,000
documents, which run as two builds at once. One run each.

| GiB | Import and its merges | Compaction |
|---|--:|--:|
| Before | 7.50 | 6.31 |
| Purging free memory every 0.2 s instead of 1 s (not kept) | 7.86 | 6.68 |
| **Records point into the serialized run** | 6.58 | 6.65 |
| and the builder drops them before it writes the large regions (not kept) | 7.19 | 6.33 |

Unreturned free memory was a wrong guess. The compaction's peak did not move beyond the noise. The
import's merges also hold 1.1 GiB of records for two builds that wait.

A single build of 840,000 documents now peaks at 2.98 GiB in a compaction and 3.63 GiB in an import,
where an earlier commit had 3.30 and 3.28. An import keeps its original records for a retry, and now also
keeps the serialized run until the build ends. The earlier 4.17 GiB for one build did not recur.
