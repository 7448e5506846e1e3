# Where the CPU time of a search goes

## Problem

A `firm` search of 1,000,000 documents cost 5 servers and a gateway 40 to 47 µs. The target is 27 to 33, and the known floors explained about 20.
On `real`, the kernel ran at 0.73 to 0.80 of Tantivy's rate, against a target of 1. **Both targets are still missed.**

The cluster and a load generator with 256 concurrent searches shared 8 cores of a busy EPYC virtual machine. One binary took from 33 to 63 µs there.

## Account

After the changes: one profile's shares, by symbol, of the median times of 11 runs. The index had four large segments and one of a single document.

| Part | Gateway, µs | Servers, µs | Floor, µs |
|---|--:|--:|---|
| Operating system | 15.4 | 3.2 | 9.4: [a bare TCP server](../decisions/search/http-search-path.md), without messages to servers |
| Segment kernel and keyword digests | 4.4 | 5.8 | 7.0: [one process](../decisions/index/search-kernels.md), four segments, fastest of nine passes |
| tokio, clocks and system call wrappers | 3.3 | 1.0 | 1.2: a bare tokio server |
| Allocator and copies | 2.5 | 0.7 | |
| HTTP, JSON, metrics and audit records | 3.1 | | |
| Batching | 2.0 | | |
| TLS and framing between gateway and servers | 0.5 | 1.0 | |
| Other | 0.9 | 0.6 | |
| **Sum** | **32.1** | **12.3** | **17.6** |

So no single cause explains the gap. A third of it is the operating system, and the largest remaining entries in user space are first accesses to cold cache lines.
The sum includes the idle cluster's timers, about 0.09 cores or 1.7 µs a search. The audit log's thread has under 0.3% of the gateway's samples,
futex calls have 2.4% of the servers', and 94% of a server's memory is in huge pages, so none of those was changed.

## Changes to the gateway

Seven gateways without LTO alternated on one cluster, in 8 runs of 1 s each. Each row adds one change; values are medians.
The totals of adjacent rows are within the noise. User time over system time cancels the machine's drift, because no change adds or removes a system call.

| Change | Gateway, µs | User, µs | User / system |
|---|--:|--:|--:|
| Before | 34.7 | 20.0 | 1.36 |
| A prefetchable table of exact counts | 34.1 | 19.1 | 1.29 |
| Few ordinals and confirmations stored inline; one ID buffer for a batch | 32.9 | 18.5 | 1.25 |
| Prefetches for 16 searches in one loop; no state lock for a cheap search | 34.6 | 19.4 | 1.28 |
| Response and audit buffers for each thread; a smaller connection future | 33.7 | 17.5 | 1.17 |
| The connection's future is prefetched before a poll, for reading (not kept) | 32.5 | 17.5 | 1.13 |
| **or for writing** | 32.2 | 16.5 | 1.05 |

The table of counts had been rejected in the kernel experiment, where it stays in the cache. In a gateway it does not.
The loop over 16 searches gains nothing measurable, and stays because it is simpler.

Four other ideas, in another such series, all cost more than the unchanged cluster's 40.6 µs. Most batches already have 64 to 255 searches.

| Rejected | Cluster, µs |
|---|--:|
| After a large batch, wait one timer tick if fewer than 64 searches are queued | 42.3 |
| Three times the interval after a large batch | 44.7 |
| All servers' pipelines on one task | 42.7 |
| Prefer one fixed server, for its warm caches | 41.7 |

In an earlier series, one gateway thread with 128 connections cost the cluster 47.5 µs against 45.7, so a runtime for each core was not built.

## AES

We had twice concluded that `aes` 0.9 is slow because it broadcasts its keys on each call. **That was wrong.** It is slow only when it is
compiled in several codegen units, evidently because its helpers are then not inlined. Fastest of 200 samples, in ns a call:

| Blocks | 0.8 | 0.9, 16 units | 0.9, one unit |
|--:|--:|--:|--:|
| 4 | 16 | 39 | 17 |
| 64 | 108 | 119 | 32 |
| 512 | 856 | 662 | 231 |

So `sealdex-index` now uses 0.9 and one unit. That matches our own VAES intrinsics, whose experiment was removed. On `real`, each change by itself,
fastest of 6 or 7 alternating runs of `experiments/segment-kernel --huge-pages`:

| Change | Before, µs | After, µs | Kept |
|---|--:|--:|---|
| **`aes` 0.9 and one codegen unit** (ID decryption: 2.56 to 1.82) | 11.9 | 11.0 | yes |
| Inline ordinals and the table of counts | 15.0 | 14.9 | for the gateway |
| 320 candidates and 48 requests in lockstep, instead of 128 and 16 | 14.9 | 14.3 | no: within the noise |

Against Tantivy, three seeds now give 0.84, 0.83 and 0.95. The server's last round, which reads and checks random cache lines, is 45% of what remains.

## Result

Whole clusters with LTO, in 11 alternating runs of 3 s; median and range. The later build also has unrelated changes.

| Build | µs a search | Searches a second |
|---|---|--:|
| Before | 47.3 (33.2 to 63.3) | 48,900 |
| After | 44.0 (28.1 to 50.7) | 52,900 |

The later build won 8 of the 11 pairs. At 3,000 searches a second those runs gave a median p99 of 2.5 ms before and 4.1 after, each with a range of about 2 to 30 ms.
So both builds then ran at the same time on the same cores, with 200,000 documents each. In six runs the later one had the lower p50 six times and the lower p99 three times.
