# Background cores

## Problem

With [the first separation of cores](core-separation.md), a compaction raised the p99 of `firm` at 3,000
searches a second by 1.3 to 8.4 times. Imports reached 1.97, and streams of the commonest keyword 1.88.
The target is 2.

All runs below had 1,000,000 documents, 5 servers, a gateway and the generator on 16 cores of a fresh
32-core EPYC virtual machine with Linux 6.18. Only those under "Result" and the last pair under "Empty compactions" used LTO.

## Evidence

The generator was patched to list its searches over 3 ms. `perf record -k mono` recorded scheduler
switches, wake-ups, the stacks of uninterruptible sleeps, and kernel stacks at 1 kHz. Each slow search
was attributed to the wait, sleep or uninterrupted run of a request thread that overlapped it most.

| Traced compaction | p99 over quiet p99 | Searches over 3 ms | Those attributed to a wait behind a copy into the page cache | CPU time of those copies |
|---|--:|--:|--:|--:|
| The first on the machine | 8.54 | 4,819 | about 3,000 | 15.8 s |
| The second | 1.78 | 593 | about 70 | 1.8 s |

- **Request threads waited for cores that bulk threads held**, which the separation should have prevented. Each
  process applied it only while it answered many reads. But a search needs only three of five servers, so the
  other servers wrote their segments on any core.
- **The first run on a machine was the slowest**, as in both earlier series. Its copies took nine times as long,
  and returned to 13.9 s on a used machine after a 30 GiB file had occupied the recently freed memory. So the
  host probably backs each guest page at its first use. Request threads then waited up to 18 ms.
- During streams, the waits that could be attributed were mostly behind large searches, which could use every core.
- A status request read `smaps`, and a request thread waited 3 ms behind it.

Wrong guesses: the address space's lock and file system stalls (no uninterruptible sleep was among the 15 commonest causes in
any trace), and memory compaction (`compact_stall` never moved). Huge-page faults and TLB shootdowns appear, in about 1% of
the slow searches of the slow run or fewer.

## Changes

A server now always separates its threads. Gateways and the generator do so while reads are frequent.
Interactive threads get the first half of the cores, and large searches join bulk threads on the second.
Search threads no longer move only after a build has been detected. Instead, they may use all cores for a second
whenever their own half was less than 15% idle. Below 12 cores, only bulk threads are restricted.
The generator shares this code, so its threads follow the same rule, in the quiet run too.

Each row removes one part. The figures are p99 over the quiet p99 of the same cluster, from runs of 4 to 14 s.
A star marks a run on memory that the machine had not used before.

| | Stream | Compaction | Import |
|---|---|---|---|
| All parts | 1.27\*; 1.04; 0.99; 1.27 | 1.41\*; 1.29; 1.24; 1.30\* | 1.66\*; 1.27; 1.25; 1.08; 1.21\* |
| Servers separate only while they answer reads | 1.19\* | **7.05**\* | 2.08\* |
| Interactive threads use every core | 1.40 | 1.68 | 1.74 |
| Large searches use every core | 1.71 | | 1.32 |
| 12 build threads instead of 4 (compaction 18.2 s, no faster) | | 1.55 | 1.33 |
| The previous rule | 1.54; 1.70 | 1.49; 2.43 | 1.50; 1.84 |

Not measured by themselves: status reads `statm`, and a server's garbage collection, scrubbing and
locking of segments run on bulk threads.

## Empty compactions

The benchmark repeats its compaction, so one that ends early is followed by about 15 a second that only purge the servers' logs.
Each purge fills the log's chunk with 8,192 records, because `raft-log` rotates only a full chunk. In a trace, 314 of 407
slow searches had waited behind that loop. It now runs on a background core. Beside nothing but empty
compactions, p99 fell from 4.22 (traced) and 4.51 ms to 1.79 and 1.85 ms. Snapshots explained at most a few percent
of those searches, and stay on interactive threads.

## Costs

Three alternating runs of one binary. In the first column, only the bulk threads of processes that answer reads are restricted.

| | Search threads unrestricted | Separate halves |
|---|---|---|
| `firm`, 256 concurrent, searches per CPU-second | 26,554; 27,074; 27,172 | 30,263; 31,060; 28,010 |
| `common`, 8 concurrent, searches a second | 2,518; 2,715; 2,742 | 2,632; 2,790; 2,634 |
| `common`, 64 concurrent | 6,719; 7,033; 6,698 | 6,447; 6,215; 6,241 |
| Loading, s | 11.5; 10.4; 10.0 | 10.2; 10.8; 11.3 |

So many concurrent large searches lose about 8%. The gain for `firm` is doubtful: in an earlier pair of runs,
the previous commit answered 65,600 a second and this one 59,500.

## Result

`DURATION=8 taskset -c 0-15 scripts/benchmark-local.sh`, with no wrong answer and no error. Both commits also contain
work on the search path. The first figure of each cell is from a machine's first run.

| | `c4d7328`, seeds 21 to 25 | `a2a2733`, with the change to the log's rotation; seeds 31, 32, 34, 35 |
|---|---|---|
| Quiet p99, ms | 1.92; 1.36; 1.49; 1.36; 1.57 | 1.46; 1.51; 1.48; 1.65 |
| Stream, ratio | 1.16; 1.19; 1.18; 1.28; 1.10 | 1.11; 1.11; 1.31; 1.01 |
| Compaction, ratio | 1.23; 1.48; 1.51; 1.41; 1.34 | 1.25; 1.28; 1.29; 1.18 |
| Import, ratio | 0.84; 1.31; 1.19; 1.31; 1.15 | 1.26; 1.33; 1.46; 1.15 |
| `peak` p99, ms | 2.35; 1.66; 1.67; 1.79; 1.77 | 1.67; 1.66; 1.85; 1.60 |
| Compaction, s | 19.9; 13.3; 13.4; 14.7; 14.1 | 18.6; 14.5; 20.4; 15.1 |
| Longest import of 100,000 documents, s | 2.2; 2.7; 2.3; 2.4; 2.4 | 2.9; 3.0; 2.6; 2.9 |

With the previous rule, four compactions took 14.6 to 26.9 s. The second column's builds are slower than the first's. It ran
on another instance and has a new segment format, and the cause was not isolated.

**None of this helps on a contended host.** In eight runs, the virtual CPUs waited 16 to 73 s for the host. Quiet p99 then reached
9 ms, and p99 beside background work up to 47 ms, under old, new and trial rules alike. With the new rule, contention that began after
the quiet run gave ratios of 6.4 and 14.4. Check the steal time in `/proc/stat` before trusting a ratio.
The change was not measured on a cluster of several machines.

## A cost found later

In six runs against the baseline, the p99.9 of `peak`'s updates was 12 to 30 ms, against 10 to 13 ms. Their p99 did not change.
The suspect was the log's rotation on a thread of lower priority, but [the cause was the deletion of its chunks](../log/update-latency.md).
