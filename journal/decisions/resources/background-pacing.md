# Background work yields the disk and the link

## Problem

Beside a compaction of a million labelled documents on five servers, the p99 of searches was 0.1 to 5.4 s. On 40 servers, refilling 19 disks gave 5.5 s,
and repairs and `verify` each cost the leader. Each kind of work had a fixed rate, or none.

## Method

`experiments/background/trace_background.py`, or its first draft: five servers and one gateway on one otherwise idle virtual machine with 32 cores and one ext4 disk,
a release build without LTO, and the mix `peak` at 3,000 searches and 800 updates a second. The quiet p99 is 4 to 5 ms for searches, and 17 ms for updates.
Variants were switched in one binary, but the series ran on different instances, and a cell lists single runs.

## The cause of the compaction's stalls

**Two wrong guesses:** the deletion of the inputs, and a `munmap` under the directory's lock. The disk discarded 2 to 3 GB a second while fsyncs stayed under 10 ms, and the mapping is dropped outside that lock.

Every stall fell into the upload of segments. The virtual disk takes 1.2 to 1.5 GB/s for a few seconds, and then 200 to 450 MB/s. Each segment had six chunks of 4 MiB in flight on each of three servers,
and each chunk was written and fsynced at once. So a probe's fsync waited 190 to 710 ms in the disk's queue. A search waits for the audit log's fsync, and an open loop then backs up for seconds.
The two worst runs also had much stolen CPU time, and the later ones had little.

| 56 s (first row) or 70 s that include one compaction | Search p99, ms | Update p99, ms | Worst second of searches, ms | The compaction, s |
|---|---|---|---|---|
| Before | 2,408; 5,276; 92 | 1,737; 5,177; 193 | 2,785; 5,571; 217 | 39; 33; 24 |
| Only the pacer | 114 | 159 | 203 | 32 |
| Only the window: one chunk at a time, with an fsync for each MiB | 21 | 47 | 86 | 31 |
| **Both** | 17; 14 | 39; 35 | 48; 56 | 46; 30 |

The window does most. A rate reacts only after the queue has formed, when the disk's speed falls fivefold within a second. **The target of 5 and 20 ms is missed:** once the disk's burst allowance
is spent, even a short queue costs 10 to 20 ms, and the gateway's own temporary files, at about 250 MB/s, are not paced.

## The link

400,000 documents, with loopback limited by `tbf`. All six processes share that link, so their least rates together take three quarters of 1 Gbit/s. The refill deletes the files of two servers. Each figure is of 30 s.

| | `verify`: search p99, ms | Its time, s | Refill: search p50 / p99, ms | Searches refused with 429 | Its time, s |
|---|---|---|---|---|---|
| 1 Gbit/s, no pacing | 72; 89; 135 | 8 | 3,900 to 6,400 / failed | 1,279; 1,956; 1,437 | 47 to 53 |
| Whole objects and chunks paced | 115; 74; 85 | 17; 11; 9 | 4,100 to 8,500 / 6,600 to failed | 1,751; 488; 434 | 51 to 54 |
| **Parts of 256 KiB paced** | 48; 39 | 11; 10 | 149 / 3,752; 133 / 4,325 | 297; 865 | 44; 42 |
| 3 Gbit/s, no pacing | 32 | 4 | 3.2 / 71 | 0 | 16 |
| **3 Gbit/s, parts** | 9.6 | 6 | 2.8 / 80 | 0 | 22 |

The first two rows counted all errors without their kind. **Pacing whole objects gained nothing,** although a simulation with writes of 1 MiB had promised much: one object's fragments fill the link for 0.6 s however seldom they are read.
Servers still repair an object in one burst, which probably causes the refill's remaining p99 ([open](../../bugs/open/background-bursts-delay-requests.md)).

## The design

One [pacer](../../../crates/sealdex-transport/src/pacing/mod.rs) for each process, with one rate for all of its background work. A server's sample is the mean fsync of its log plus the shortest of three pings, and a gateway's is
the shortest of three calls. [`background_io.rs`](../../../crates/sealdex-server/src/storage/background_io.rs) lists which work waits for what.

| Option, compared by reasoning | Why not |
|---|---|
| A fixed latency target | Disks differ a hundredfold. The baseline is measured at the least rate instead, for 0.3 s of every 5 s |
| A baseline from all samples | It follows the load that it should limit |
| `ionice` | The default schedulers of SSDs ignore it, and it does nothing for a link |
| Delaying fragments at their server | The writer leaves out a late server, and rebalancing then has more to do |
| An unlimited delay of another process's chunk | Its writer would start a substitute |

**The leader.** A slow leader first throttles its background work, and hands over only if it stays slow for 3 s more. It never hands over while the others lack a quorum without it, because its successor would wait for it too.

## Costs

Beside frequent reads, `verify` took a quarter to a half longer, and the refill at 3 Gbit/s 22 s instead of 16. The least rate is 16 MB/s for each process. Below 160 reads a second the target allows 20 ms more, so that imports keep
their speed: loading took 21 and 44 s with both mechanisms, and 22 s without the window, but the 44 s were an instance's first run. Nothing here was measured on separate machines.
