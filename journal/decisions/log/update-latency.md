# Update latency and the write-ahead log

## Problem

Under `peak` at 3,000 searches and 800 updates a second, update p99.9 was 12 to 30 ms, against the baseline's
10 to 13 ms. The suspects were the 8,192 filler records of a log rotation, and [the separation of cores](../resources/background-cores.md).

Unless stated otherwise, runs had 1,000,000 documents, 5 servers on one disk, a gateway and the generator on 16 cores of an
otherwise idle 32-core EPYC virtual machine, without LTO. The file system was ext4 without a journal, mounted with `discard`.

## Evidence

The generator was patched to list updates of 10 ms or more, and `perf record` traced fsyncs, unlinks and block
requests during runs of 24 and 50 s.

| What overlapped the slow updates | Slowest update of each run, ms | Longest fsync of the log, ms |
|---|---|---|
| **The log's fsync threads deleted 30 and 119 MiB of chunks** | **30; 87** | 7; 5 |
| A seal or a merge wrote 13 and 59 MiB of segments | 10; 22 | 5; 15 |
| Garbage collection discarded 16 MiB | 14 in the second | 6 |
| The filler records and the rotation | 13; 10 | 2; 1 |

`raft-log` deletes purged chunks on the thread that does its fsyncs. A chunk grown by small appends has dozens of extents,
and each is discarded synchronously. A purge does that on all servers at once, so no majority could write.
Since the baseline, a gateway also purges 60 s after its start, which the benchmark script often reached during `peak`.
That explains why only some runs were slow. Both suspects were wrong guesses.

## Options

Only the last row was built.

| Option | Assessment |
|---|---|
| Purge later | Hides the stall from the benchmark only |
| Keep `raft-log`, and hold its files open while it unlinks them | Would fix the stall, but keeps the filler and adds a fifth [workaround](disk-verification.md) |
| Reopen `raft-log` with a limit of one record, to rotate | Replays the whole log twice while writes wait |
| Small chunks, for less filler | All servers rotate in the same round, many times as often |
| **A log of our own, with one record for each fsync** | 265 lines, against 192 for the adapter to `raft-log` |

The store already had the entries in memory, the batching and a writer thread, so the library contributed only framing
and file names. Each record now has all metadata, which makes a rotation the creation of an empty file. The writer
unlinks a chunk while holding it open, and a bulk thread closes it, which frees the blocks.

The rewrite exposed two ways in which a purge could succeed and leave a purged entry on disk: a failed rotation was not
retried, and an entry that was applied but not yet written went into the new chunk. Both are fixed.

`crash_tests.rs` opens the log after every prefix of every write, with and without trailing zeros, and after every subset of
the deletions. Of five planted defects it found four, and the fifth got a test of its own. It cannot detect a missing fsync.
Three fault campaigns (seeds 701 to 703; 188 faults, 311,287 operations) found no violation.

## Result

One run each, on different instances. Only the first was traced. The removal of the second thread was not measured by itself.

| 50 s of `peak` that include the purge, ms | `raft-log` | The new log |
|---|--:|--:|
| Slowest update, at the purge | 87 | 22 |
| Update p50 / p99 / p99.9 | 5.70 / 9.15 / 44.8 | 5.41 / 8.83 / 13.2 |
| Search p99 | 1.87 | 1.84 |

The remaining 22 ms were not traced. The discards of five servers still occupy the one disk. Purging one server at a time was
tried on a machine too busy to show anything (update p50 of 12 to 47 ms in all variants), and was not kept.

In three runs of `DURATION=8 scripts/benchmark-local.sh` (seeds 711 to 713), update p99.9 was 9.3, 9.4 and 9.0 ms. **They do not test
the fix:** the script had gained a step, so the purge came before `peak`. They do agree with the purge being the whole
regression. `peak`'s search p99 was 1.86, 1.57 and 1.57 ms. At worst, a stream raised the p99 of `firm` 1.19 times, an import 1.33 times and
a compaction 1.48 times (1.12 and 1.25 in the other runs).

## A shorter interval between rounds

Updates take 5.3 ms under `peak` and 1.7 ms alone, because of the [pacing](group-commit.md). Three interleaved runs of 6 s on one cluster:

| Interval, ms | Update p50, ms | Update p99, ms | Search p99, ms | Cores of the cluster |
|---|---|---|---|---|
| **5** | 5.25; 5.41; 5.15 | 8.57; 8.57; 8.45 | 1.78; 1.85; 1.57 | 2.28; 2.45; 2.30 |
| 3 | 4.05; 4.16; 4.05 | 6.50; 6.78; 6.94 | 1.62; 1.81; 1.65 | 2.55; 2.67; 2.91 |
| 2 | 3.49; 3.50; 3.39 | 5.60; 5.50; 5.92 | 1.66; 1.78; 1.66 | 2.92; 3.02; 2.99 |
| 1 | 2.42; 2.45; 2.40 | 4.09; 8.06; 4.25 | 1.65; 1.73; 1.61 | 3.13; 3.31; 3.22 |

Searches are unaffected, but each millisecond of p50 costs about 0.3 cores, or 13% of the cluster's CPU time. No
interval is cheap, so it stays at 5 ms.

## Not solved: updates beside repeated imports

With `--mix peak --background import`, update p99 was 99, 195 and 117 ms in runs of 6 s. Limiting each server to two concurrent
writes of segment chunks gave 12, 184 and 37 ms, which is no clear gain, so it was not kept. In a trace on a busy machine, the log's
fsyncs took up to 38 ms, some beside discards of 200 to 400 MB and some beside no large request of the cluster.

## Inherited cores

A thread inherits its creator's cores, and one that never registered kept them for ever. While cores are separated, the monitor now
lists the process's threads once a second, and returns all cores to unregistered ones that have exactly a restricted set.
A library that sizes its pool on a restricted thread still counts too few cores, so the generator still starts rayon early.
`/proc/stat` is no longer read below 12 cores. Neither change was timed.
