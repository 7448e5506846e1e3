# Pauses of searches

## Problem

At 3,000 searches a second, searches paused for 10 to 100 ms now and then, often just after a
publication. A merge or an import also more than doubled the p99 of `firm`. On 40 servers, the wait
for the snapshot had a p99 of 16 to 44 ms in any 3 s with a seal.

The causes came from the start times of slow searches beside the gateway's log, from timers in the
catalog's loading, and from `perf record` of the scheduler's events.

| Cause | Evidence | Change |
|---|---|---|
| After a publication, searches waited in turn for the deletion delta, the summaries, a lookup of the tail's documents, and more lookups for updates in flight | Pauses of 44 and 55 ms at two seals | Transitions |
| Search threads woke on cores that low-priority threads held, although half of the cores were idle | Those threads spent over a quarter of all busy time zeroing pages, on a kernel with `preempt=none` | Affinity |
| Dense deltas were decoded to lists of ordinals | 0.5 to 21 ms for each import | They are applied by words. Not timed again |
| Linux blocks a thread while it doubles the descriptor table of a process with several threads | 32, 36, 23 and 47 ms at descriptors 256 to 2,048, in a test program | The table grows before the first thread starts. Not timed in a cluster here |
| The load generator encoded background imports at the priority of its searches | The scheduler trace | It uses bulk threads. This changes the test, not the product |

## Transitions

A seal or a merge changes no document. So a gateway keeps searching the previous runs and the whole
tail for at least 100 ms, and loads the delta and the summaries meanwhile. It also loads up to 4 MiB
of the new runs' manifests, in which it finds the tail's documents without a round trip.

- **Not built: writers that look up a document in both catalogs.** That needs no manifests, but shows
  servers the same document's lookups in a merge's input and output.
- **A mistake:** the first version read exactly the manifest, which told servers a run's document
  count more precisely than its segment does. The read is now padded.
- Deletion checkpoints had been given a publication of their own, without a measured gain. That is
  reverted, because a transition loads them in the background.

A model reviewer found by reading that a transition can end after 15 s instead of 30, which costs time but no answer. Only segments have
a renewed grace period, so a later read of a replaced run's records fails and forces the switch. Owners also free a replaced
index after 15 s. Neither case was reproduced.

## Affinity

While a process answers 160 or more reads a second, its bulk threads are restricted to the last third
of its cores, and at least four. The cost is a slower merge under search load.

## Measurements

5 servers, a gateway and the generator on 16 cores of an otherwise idle 32-core EPYC virtual machine,
with 1,000,000 documents, 3,000 searches a second and no LTO. Three alternating runs of 5 to 21 s, on
the seed that was used for tuning. The columns after the first are commit `ef5983b`, which also has
other work on the search path, and lacks the last three changes of the table above.

| ms | Before (`946af51`) | After | Without affinity | Without transitions and announcements |
|---|---|---|---|---|
| `firm` p99 | 1.81; 2.16; 1.90 | 1.97; 2.00; 1.77 | 2.22; 2.04; 1.89 | |
| during a compaction | 44.0; 4.99; 5.89 | 3.79; 3.89; 3.84 | 4.99; 4.99; 4.83 | |
| during imports | 5.57; 4.96; 5.47 | 4.58; 4.19; 3.26 | 5.12; 4.93; 4.45 | 3.73; 3.77; 3.85 |
| `peak` p99 | 2.48; 2.93; 2.58 | 2.56; 2.59; 2.58 | | 3.04; 2.64; 2.58 |
| `peak` p99.9 | 7.29; 8.38; 7.07 | 4.83; 4.29; 4.58 | | 8.57; 4.74; 5.66 |
| `peak`, slowest search | 36.6; 35.8; 37.1 | 10.1; 7.3; 9.0 | | 14.4; 10.1; 10.3 |
| The compaction, s | 21.4; 14.7; 14.4 | 21.6; 16.2; 17.0 | 15.3; 14.5; 16.1 | |

A compaction still raises p99 by 1.92, 1.95 and 2.17 times, and imports by 2.32, 2.10 and 1.84 times.
The target is 2.

The last column switches catalogs at once, but keeps the parallel loading. So on loopback, staying on
the previous runs explains only a small part of the fall from 36 ms, and the rest was not isolated.
Its gain should grow with the round trip.

## Rejected

| Option | Result |
|---|---|
| A command that announces an import's segments, so that gateways load their summaries before the publication | No gain in the table above. On a busy machine, the slowest search at a publication took 7 to 26 ms with it and up to 16 ms without. Dense deltas were still slow in both trials, and may have hidden a gain. The code is in commit `ef5983b` |
| Purging free memory every 8 s instead of 1 s | p99 during imports 3.77, 4.29 and 3.09 ms, within the noise. After loading, the gateway held 2.9 to 3.9 GiB instead of 1.6 to 3.4 |
| No transparent huge pages | p99 during imports 3.98, 4.09 and 3.84 ms, within the noise. Loading took 11.3 to 12.5 s instead of 10.4 to 10.8 |

Not measured: Raft snapshots, and the copy of a run's hidden ordinals for each delete. Two traces of
imports had no uninterruptible wait over 1 ms on a request thread, so the address space's lock is not
a likely cause.

## Memory of the largest build

The gateway's peak resident size (`VmHWM`) with one server, so that the index is a single segment of
the largest weight. One run each.

| GiB | Import | Compaction |
|---|--:|--:|
| 840,000 documents of 60 keywords, at `946af51` | 3.63 | 3.61 |
| The same at `ef5983b` | 3.28 | 3.30 |
| 100,000 documents of 620 keywords (62 million pairs), a later build | 3.19 | 3.17 |
| 3,300,000 documents in four large segments, at `ef5983b` | 8.23 | 4.17 |

The import of the last row ran two builds at once. Its compaction took as long as one build, and why it
needed over 4 GiB was not isolated. Half of that import's time was the merges that build documents a
second time. One pass would need the records partitioned by shard outside the gateway's memory, which
was not built.
