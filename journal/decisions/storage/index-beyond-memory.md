# A server whose segments exceed its memory

**Problem.** No running server had been measured with less memory than segments. On 20 separate servers with 3 GB of page cache for 14 GB, p99 went from 70 to 180 ms for two minutes, while they read 620 MB/s.

**Method.** `experiments/cold-reads/measure_cold_reads.py` on 300,000 `archive` texts in one segment of 6.0 GB: 0.14 of dictionary and cross-tags, 2.17 of heap, 0.20 of attachment and 3.49 of text lists.
No cgroup was used. The script evicts every page that is not locked five times a second, which is harsher than a limit, and says nothing about which pages the kernel would keep.
Each step sent 500 searches a second for 8 s, and every answer was checked. **The machine had a load of 100 to 600 on 32 cores, so no latency here is usable:** equal runs had a p99 of 9 and of 315 ms.

## What a search reads

One run each, after the changes below. A read is mostly one page of 4 KiB.

| `memory_budget_bytes` | Locked, MiB | KiB a search | With a tenth of phrases, prefixes and proximities | Server CPU without those, ms |
|---|--:|--:|--:|--:|
| 3 GB: lookups and heap | 2,209 | 0.0 | 10.8 | 0.10 |
| 1 GB: lookups | 135 | 15.6 | 25.6 | 0.27 |
| 0 | 0 | 224 | | 0.73 |

So the order of the tiers is right: 2% of the file saves 93% of the reads, and no eviction reached a locked page. With 3 GB, phrases and 200 updates a second for 40 s, a search read 9.8 KiB.
That covers seals and small merges. A merge of the large segment did not fit the disk, and was not measured.

## What was wrong

| Finding | Change |
|---|---|
| The scrub read a segment at full speed, once for its hash and once for its checksums, and then slept for the average of 4 MB/s. Segments had grown to 6 GB since that was written | One pass in steps of 1 MiB, with the sleep between steps |
| A start read every segment, to fill a page cache that could not hold them | Only if they all fit |
| A verification left the whole file in the page cache | It evicts the text lists behind itself, unless they fit. Pages that searches have mapped stay |
| Evaluation left the request threads only after 16 major faults in 100 ms, and returned after 5 s. So occasional phrases ran there, one fault at a time, beside the log. One thread on a disk of 7 ms could never reach that rate | A tier that does not fit always runs on the paging threads. The fault rate still covers tiers that fit but cannot be locked |
| Linux cuts `MADV_WILLNEED` to the disk's read-ahead or request size. From its source; this disk has 8 MiB, so it was not measured | The advice is given in pieces of 128 KiB |

Both versions without the right to lock, with the first 2.33 GB never evicted by the script, alternating:

| | Before | After |
|---|---|---|
| MiB read at the start | 8,351; 5,731; 5,731 | 2,224; 2,224; 2,224 |
| MiB read in the two steps from 30 s after the start | 7,526; 6,855; 6,258 | 42; 42; 293 |
| Server CPU a search in the first of them, ms | 0.57; 0.79; 0.29 | 0.09; 0.11; 0.26 |
| Cached after `sealdex verify`, without the script; one run | 5.6 GiB | 1.3 GiB |
| Major faults of evaluations outside the paging threads, with 2 phrases a second; two runs | 133; 197 | 0; 0 |

In the second row the paced scrub was still in the cached part; later it adds 4 MB/s. In the last two rows, and in the third run after the change, the machine itself was short of memory,
so the server planned fewer tiers than its setting allowed.

**The cost.** A request for a tier that does not fit changes threads even if its pages happen to be cached. A server on a machine with under a fifth of its memory available does that for every request.

## Wrong guesses and rejected options

- I first counted the request threads' faults in `/proc`, by the threads that started first. Workers move between threads, so that counted paging threads too. The stacks from `perf record -e major-faults` tell them apart.
- `mincore` before each read would be exact, but costs a system call for each probe, which now takes nanoseconds. Not built.
- `O_DIRECT` for the scrub would also find damage under cached pages, but not a damaged page in the cache, which is what a search reports. Not built.
- Linux ignores references through a mapping with `MADV_RANDOM` when it ages pages, so only locks and refaults protect a hot page. Evicting the chunks of an upload might help an unlocked heap, but needs a real limit to measure. Not built.
