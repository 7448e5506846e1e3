# Where the time goes with partitioned gateways

**The questions, written before the run.** One machine has no round trips between gateways, and cannot give 40 servers a disk each.

1. What does the hop between gateways add to the p99 and the CPU time of 6,000 searches a second (T1), and what does each gateway then hold (T4)?
2. [The last run](where-the-time-goes-format-9.md) refused searches above 12,000 a second, spent 18 to 24 server cores on 2,000 updates a second, and took 4.6 times its limit to import. What is left of each?
3. What do users see when the leader, an owner and a zone fail at that load (T7)?

I expect the hop to add 15 ms at p99, a gateway to hold a third of what it did, the limit to be near 20,000 searches a second, and an import of 10 million texts in 300 s.

## The setup

`e9a5a675` with thin LTO and HTTPS, on 40 servers (4 cores), 8 gateways (8 cores, 32 GiB) and 8 generators, in four zones, with 10,000,000 `archive` texts in 32 leaves.
That size fits a gateway, so `indexer.partition_threshold_bytes` switched partitioning on and then off, **once each, on the same machines and data**. A quarter of the searches were ranked, with facets.
A step lasted 10 s, or 18 s with updates. All 208,174 sampled answers were right; the order of ranked IDs is not checked.

These machines were slower and more uneven than the last ones. Two rounds of echoes from 14 servers had a p99 of 60 to 66 ms on four gateways, and of 86, 109, 161 and 202 on the others.
The host took up to 3.7 of a gateway's 8 cores. The links were not measured, so the shares below assume the last run's 462 MB/s.

| | Unpartitioned | Partitioned | Limit or target |
|---|--:|--:|---|
| A gateway's memory, GiB | 7.6 to 7.7 | 2.8 to 3.1 | of which tables and indexes: 6.8, and 2.0 to 2.2 |
| 6,000 searches a second: p50 / p99, ms | 21 / 82 | 41 / 99 | the echoes: 23 / 62 on the median gateway of the faster half |
| CPU ms in gateways + servers | 2.16 + 1.06 | 2.65 + 1.03 | |
| Calls; KB, those between gateways included | 7.1; 26 | 9.8; 33 | |
| 12,000 | 23 / 83 | 57 / 197 | |
| 24,000 | 34 / 129 | **37% refused** | 32,000 by CPU time, calculated |
| 6,000 with 2,000 text updates, two steps | 29 / 168, 28 / 107 | **79 / 319, 71 / 255** | T1: 100, and 250 for ranked ones |
| updates | 130 / 717, 109 / 233 | 108 / 259, 107 / 220 | |
| the servers' cores; MB/s written | 15 to 17; 430 | 15; 407 | 6 without updates |
| Import, s | | 230 to 340 by gateway | 115 by its CPU time, calculated |
| its peak on a gateway, GiB | | 9.4 to 11.4 | 32 |
| Stored KB a text | | 64.8 | T5: 50 |

| Phase | Half done, s | 90% | Last | Computing | Other CPU | Steal | I/O wait | Idle | Link | Disk |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Import: gateways, by their replies | 254 | 340 | 340 | 37% | 9% | 7% | 1% | 46% | 29% | 10% |
| servers | 275 | 328 | 340 | 10% | 12% | 14% | 1% | 62% | 13% | 8% |
| Partitioned, 6,000: gateways | | | | 26% | 13% | 12% | 1% | 48% | 6% | 20% |
| With updates: gateways | | | | 36% | 13% | 14% | 1% | 35% | 8% | 22% |
| servers | | | | 10% | 11% | 14% | 2% | 64% | 2% | 13% |
| Partitioned, 24,000: gateways | | | | 44% | 11% | 13% | 1% | 31% | 13% | 18% |
| Unpartitioned, 24,000: gateways | | | | 49% | 10% | 14% | 1% | 26% | 16% | 26% |

## Failures

Partitioned, at 6,000 searches and 2,000 updates a second through six gateways. The other two only owned indexes, so no client lost its own gateway. Before the failures, p99 was 100 to 440 ms in each second.

| Killed | Searches | Updates |
|---|---|---|
| The leader | None failed. p99 122 and 152 ms in the next two seconds | None failed in the whole run |
| One owner | **4,927 got 429 within 5 s**, and p50 was 300 ms. While it came back, p99 was 1 to 1.6 s for 4 s | |
| A zone: 10 servers and 2 owners | **4,946 got 429 within 12 s**, and p99 stayed above 1 s for the 17 s that the run lasted | |

Another 390 got 429 in the two seconds before the zone failed, without a known cause. T7 is missed for owners and zones.

## What the machines waited for

- **The hop doubles p50.** The coordinator ran its barrier before it called the owners, so their two rounds followed it instead of overlapping it. Every search also waits for the slowest of four gateways.
- **Partitioned gateways refuse searches with a third of their cores idle.** Unpartitioned ones no longer do: the permits of large searches were the limit of the last run.
- **With updates, an owner waited for its own snapshot's new runs** before it served others. `8714e909` ends that. My second run, to measure it, sent no load: the generators lacked the new binary, and I had given the machines back when I saw it.
- **2,000 updates a second run without a failure,** for 9 to 11 server cores and 410 to 430 MB/s. The last run had 650 to 800 MB/s.
- **The import takes 3 times its limit,** not 4.6. Seven gateways ended within 280 s. The last had equal work and CPU time, and 11% steal; its delay was not examined.

**My expectations.** The hop added 17 ms at p99 without updates, but 150 with them. A gateway holds 39% of what it did. The partitioned limit is 13,000 a second, not 20,000.

## The second run

**The questions, written before it.** Since then, owners start their rounds beside the barrier (`36cadd36`) and no longer wait for their own snapshot (`8714e909`), and a partitioned gateway's admission tolerates 500 ms (`77cc272a`).
None of that shows without round trips between machines. What do they gain together beside `e9a5a675` on the same machines, and does the loss of an owner or a zone still refuse searches?

`7a46ab87` on new machines of the same sizes, with 8,000,000 texts. Two rounds of echoes had a p99 of 42 to 135 ms, by gateway. Only the gateways were switched to `e9a5a675`. **Each ran once,** with
6,000 searches and 2,000 updates a second. No request failed, and all 65,592 sampled answers were right. The steps without updates did not start, because I passed an invalid option, so the limit of 13,000 a second was not measured again.

| | p50 / p99 / p99.9, ms | Gateways' CPU ms a search |
|---|--:|--:|
| `e9a5a675`, 25 s | 76 / 295 / 741 | 3.39 |
| `7a46ab87`, 25 s | 65 / 205 / 297 | 3.44 |

| `7a46ab87` through six gateways | Highest p99 of a second, ms | Failed |
|---|--:|--:|
| 12 s before any failure | 389 | 0 |
| One owner is killed, and restarted 8 s later | 610 | 0 |
| A zone is killed: 10 servers and 2 owners | 453 | 0 |

So T7 is met for a zone, whose limit is 1 s, and missed for one process, whose limit of 150 ms the steady load already exceeds. T1 is missed for plain searches.
The median is still over twice the unpartitioned one of the first run. I suspect that each search waits for the slowest of four uneven machines, but have not shown it.

Six gateways imported their million texts in 175 to 204 s, and the other two in 269 and 368 s. Those two had the fewest texts per CPU-second.
