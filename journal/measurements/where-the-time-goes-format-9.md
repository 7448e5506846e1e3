# Where the time goes with segment format 9

**The questions, written before the run.** On 40 servers and 8 gateways, [`d5e956bc`](where-the-time-goes.md) imported 5,000,000 texts in 282 s and refused 8 to 53% of 6,000 searches a second
beside 2,000 text updates a second. One machine cannot hold 15 million texts, and never showed those refusals.

1. Does the new code sustain that load, also with a quarter of the searches ranked and faceted (T1)?
2. What do the import, the stored bytes (T5), the bytes of a search (T2), the share that servers intersect (T3) and a gateway's memory (T4) come to?
3. How do they grow from 5 million texts to the most that the machines hold, about 15 million?
4. At what load does it fail, and why?

I expect an import of 5 million in about 130 s, 45 KB stored and 1 KB of gateway memory for each text, 8 KB a search, and a limit near 20,000 searches a second from the gateways' CPU.

## The setup

`88636422` with thin LTO, default settings and HTTPS, on 40 servers (4 cores, 16 GiB), 8 gateways (8 cores, 32 GiB) and 12 generators (8 cores), each a virtual machine with 24 GB of free disk.
**It is one run, on other machines than the baseline's**, and took 135 core-hours. The cluster was erased between the two sizes.

**The larger size is 12,500,000 texts, not 15 million.** Time allowed no more, and the fullest servers had 4 GB left. Its 32 leaves have the size of those of 100 million.
All 1,444,504 checked answers were right: every one without updates, and 10 to 100% of those with them. The order of ranked IDs is not checked. No process crashed.

| Measured first | Now | Baseline |
|---|---|---|
| A gateway's link, with all 8 sending | 259 to 742 MB/s, mean 462 | mean 713 |
| Two rounds of echoes from 14 servers, 750 a second from each gateway | p50 18 to 28 ms, p99 78 to 106 | p99 53 to 69, and 243 on one |
| One core's time for a fixed job | 1.00 to 1.55 s | 1.15 to 2.21, with another binary |

## The table

A search step lasted 8 to 22 s, and a pair of figures is two consecutive steps. † is calculated.

| | `d5e956bc`, 5 million | 5 million | 12.5 million | Limit or target |
|---|--:|--:|--:|---|
| Import, s | 282 | 218 | 559 | T6: 4 hours for 100 million; † 75 minutes at this rate |
| † its limit by this code's CPU time | 96 | 48 | 120 | 3,071 and 7,677 CPU-seconds on 64 gateway cores |
| † by its bytes | 56 | 41 | 102 | 151 and 376 GB over 8 links |
| † by the least work | 12 | 12 | 29 | [150 µs a text](archive-baseline.md) |
| Stored KB a text | 130 | 57.5 | 57.3 | T5: 50, **missed**. Three replicas of the index are † 41 |
| A gateway's memory after the import, GiB | 3.3 | 4.2 | 9.5 | T4: 32 at 100 million, **missed**: † 72, at 765 bytes a text |
| its peak in the import | | 7.6 | 14.2 | |
| 6,000 searches a second: p50 / p99, ms | 13 / 48 | 14 / 57 | 19 / 57 | 4: two round trips of 2 ms |
| KB a search | 60 | 16.3 | 24.7 | T2: 40 at 100 million, not shown |
| intersected by servers | 81% | 61% | 64% | T3: half |
| CPU ms in gateways + servers | 1.9 + 1.1 | 1.4 + 0.8 | 1.7 + 0.9 | |
| 3,000 a second, all ranked with facets: p99; gateway CPU ms | | 50; 2.8 | 69; 3.8 | † 6,000 need 23 of the 64 cores at 12.5 million |
| 6,000 with 2,000 text updates: p50 | 53%, 8% failed | 20, 24 | 37, 30 | no request failed |
| p99 | | 76, 83 | **138, 127** | T1: 100 |
| updates, p50 / p99 of the second step | 70 / 167 | 76 / 178 | 78 / 231 | |
| The same, a quarter ranked with facets: p50 | | 22, 23 | 41, 49 | no request failed |
| p99 | | 98, 104 | 144, **257** | T1: 250 |
| updates, p99 | | 196, 194 | 897, 1,458 | |
| That mix at 12,000 a second: p50 / p99 | 41% failed, none ranked | 24 / 207 | 53 / 236 | no request failed |
| at 24,000 | 60% failed, none ranked | 47 / 203 | **46% refused** | † 29,000: 2.2 ms on 64 cores at 12.5 million |
| at 36,000; 48,000 | | | 68%; 77% refused | |
| 6,000 searches with 6,000 updates | | | **20% of the updates timed out** | |

| Phase | Half done, s | 90% | Last | Computing | Other CPU | Steal | I/O wait | Idle | Link | Disk | Last machine: work, CPU for its work, steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 5 million: gateways receive and analyze | 54 | 65 | 74 | 27% | 9% | 7% | 0% | 57% | 22% | 1% | gateway 7: 1.00, 1.06, 5% |
| gateways build and upload | 183 | 211 | 214 | 24% | 5% | 6% | 0% | 65% | 22% | 3% | gateway 7: 1.00, 1.00, 4% |
| servers store | 169 | 211 | 214 | 6% | 9% | 8% | 0% | 77% | 9% | 4% | server 28: 1.00, 0.97, 6% |
| 12.5 million: gateways receive and analyze | 146 | 157 | 160 | 27% | 9% | 8% | 0% | 56% | 22% | 2% | gateway 5: 1.00, 1.24, 5% |
| gateways build and upload | 476 | 520 | 558 | 24% | 6% | 8% | 0% | 62% | 21% | 4% | gateway 7: 1.00, 1.03, 10% |
| servers store | 492 | 520 | 559 | 5% | 8% | 7% | 0% | 80% | 8% | 3% | server 25: 1.00, 1.03, 2% |
| 12.5 million, 6,000 searches: gateways | | | | 16% | 11% | 16% | 1% | 55% | 4% | 17% | |
| servers | | | | 3% | 8% | 7% | 0% | 81% | 1% | 0% | |
| With updates, second step: gateways | | | | 25% | 13% | 13% | 1% | 49% | 7% | 16% | |
| servers | | | | 18% | 12% | 15% | 6% | 49% | 2% | 35% | |
| And a quarter ranked, second step: gateways | | | | 28% | 12% | 13% | 1% | 46% | 9% | 15% | |
| servers | | | | 18% | 12% | 19% | 5% | 46% | 3% | 35% | |
| That mix at 24,000: gateways | | | | 44% | 11% | 16% | 1% | 27% | 12% | 30% | |
| servers | | | | 20% | 12% | 15% | 5% | 48% | 3% | 30% | |

`experiments/full-size/README.md` defines the columns. The updates lasted two to three minutes at each size, which is too short for the merge of a leaf.

## What the machines waited for

**An import does one thing at a time, and takes 4.6 times its limit.** At 12.5 million, a gateway spent:

| Step | Seconds | What limits it |
|---|--:|---|
| Receiving | 67 to 164 | One TCP connection. Five carried 62 to 67 MB/s. Their senders had 3 to 4 MB queued, and were limited by the receiver's window for under 1% of the time |
| Building 4 leaves | 134 to 176 | The builder keeps 3.5 of 8 cores busy |
| Between builds, mostly uploading | 166 to 233 | A gateway then sends 92 to 129 MB/s on average, on a link of 462, and the next build does not start meanwhile |

From reading the code: `import_part` holds its reservation of memory until the part is published, and two do not fit in the budget, although the process used at most 14 of 32 GiB.
Releasing it before the upload, and several connections for each transfer, are the next steps.

**The last ones** had the same work within 1%. The first gateway finished in 364 s, because its input came at 147 MB/s. The last had both a slow input (63 MB/s) and the slowest uploads (92).
The last to receive was the slowest machine in the fixed job. Servers wait for the gateways.

**Updates no longer stop searches, but raise their p99.** Seals take 1.4 to 4.8 s instead of 13 to 22, and at most 13,000 updates were unsealed. The servers' cost has hardly fallen:
2,000 updates a second take 18 to 24 cores and 650 to 800 MB/s of disk writes, against 17 and 830 to 900. Three quarters of one server's busy time were in the kernel, and I suspect the file for each small fragment.
Single gateways and servers lost over half of their cores to steal time, and the echoes alone have a p99 near 100 ms. So this run cannot separate the miss of T1 from the machines.
I did not find why updates were slow in the ranked steps at 12.5 million: they were fast again at 12,000 searches a second.

## Where it fails

| Load, at 12.5 million | What happens | Why |
|---|---|---|
| Above 12,000 searches a second | 11,200, 10,100 and 9,600 a second succeed of 24,000, 36,000 and 48,000. The others get 429, and no update fails | Not the cores: 27% stay idle at every rate, and the threads of large searches stay at 1.3 cores or less on the four gateways that I examined. A gateway runs 32 large searches at once, and such a search holds its permit while it waits for servers. That is my guess from the code; no change has confirmed it |
| 6,000 updates a second | p50 6.2 s, and 20% exceed the timeout of 10 s. Of 120,740 searches, 67 got 429 and 3 got 503 because no leader answered in time | Seals run one at a time and grew to 6 s, and the tail to 36,000 updates. Over a third of the cores were idle. I did not isolate what the updates waited for |
| More texts | | The servers' disks here. Then the gateways: each holds all tables, and those already exceeded their 30% of the memory budget, so 0.5 GiB were in mapped files |

**My expectations.** The import took 218 s, not 130, and a search 16 KB, not 8. At 12.5 million it already takes the 24 KB that [the model](../decisions/index/large-segments.md) gives for 100 million.
The limit is above 24,000 searches a second at 5 million and half of that at 12.5, and it is not the CPU.
