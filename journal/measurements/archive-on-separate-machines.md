# The archive on separate machines: a cold cache, ten minutes, and failures

## The first run, at half the size

**The questions, written before it.** One machine cannot give each server its own disk and page cache, and every earlier step on separate machines lasted under a minute.

1. Do merges keep up with 10 minutes of text updates, and do disks and gateway memory level off?
2. What do searches cost when a server holds several times its page cache?
3. Does a rolling upgrade of partitioned gateways, or a compaction, fail a request?

Half of the target's cluster answers these: 20 servers, 4 gateways, 5,000,000 texts, and 3,000 searches and 1,000 updates a second. I expect merges to keep up, and the cold cache to double p99.

`7af9f76f` ran once, with HTTPS and forced partitioning, on servers of 4 cores and gateways of 8 in four zones. A quarter of the searches were ranked, with facets. Two rounds of echoes from 14 servers
took 33 to 41 ms at p50 and 95 to 103 at p99. No request failed, and all 142,266 sampled answers were right.

From second 120, another process held each server's memory except 3 GB, beside the 3.3 GB that the server locks. Most servers had 14 GB of segments and 4 GB of objects.

| Seconds | Median of the seconds' p50 / p99, ms | Worst second's p99 | Servers' disk reads a second; MB/s |
|---|--:|--:|--:|
| 0 to 120, all in memory | 31 to 38 / 71 to 83 | 208 | 304; 63 |
| 120 to 180 | 30 / 62 | 139 | |
| 180 to 300 | 44 / 180 | 422 | 2,399; 622 from second 150 |
| 300 to 450 | 35 to 40 / 73 to 99 | 221 | 1,546; 17 |
| 480 to 600 | 48 / 135 | 467 | 972; 13 from second 450 |
| All 600, from the histogram | 39 / 175 | | |

1. Merges kept up: at most one was pending, with 17 to 34 segments. The disks grew by 16 GB for 330,000 new texts, because deleted ones stay until a merge or the purge. Gateways held 3.1 to 4.5 GiB, and up to 7.1 in a merge.
2. A search took 0.3 to 0.5 disk reads of 12 KB, and **the cold cache did not double p99**. The slow minutes coincide with reads of 260 KB each, probably the scrubber's, and with more steal time.
3. The rolling upgrade replaced all 24 processes in 50 s, and `finalize` followed under load. The worst second had a p99 of 301 ms in that time. The disks were too full for a compaction.

Also seen: replica groups are fixed triples, so 2 of 20 servers had no segment, and the others 9 or 14 GB. The import took 266 to 411 s by gateway.

## The second run, at two sizes

**The questions, written before it.**

1. How do bytes, disk reads, latency and gateway memory grow from 3 to 10 million texts, with 8 and with 4 gateways, at 6,000 searches and 2,000 updates a second? The disks hold no more.
2. What do users see when the leader, an owner and a zone fail during a compaction, and during a rolling upgrade?
3. Where is the limit of partitioned gateways now, and does ranking every search need more of them?

The machines were those of [the run with labels](labels-upgrade-on-separate-machines.md), with one gateway replaced between the sizes, because its host took 4.8 of its 8 cores. Two rounds of echoes took 72 to 103 ms at p99 at the first size, and 74 to 267 at the second.
All 382,348 sampled answers were right. [Performance](../../docs/reference/performance.md#on-separate-machines) has the table and the plot.

```sh
sealdex bench load --archive --documents 10000000 --seed 9131 --partition I/8
sealdex bench run --mix archive --rate 6000 --update-rate 2000 --ranked-fraction 0.25 --duration 600 --check-fraction 0.004 --seed 9135 --partition I/4
```

| Texts; gateways | Commit | p50 / p99, ms | Updates' | CPU ms in gateways + servers | Calls | Servers' replies, KB | A gateway's indexes, GiB |
|---|---|---|---|---|--:|--:|--:|
| 3M; 8 | `b752a723` | 118 / 360 | 118 / 350 | 3.4 + 2.4 | 10.3 | 12 | 0.9 to 1.0 |
| 3M; 4 | the same with the next version's patch | 60 / 144 | 95 / 189 | 2.1 + 2.0 | 5.5 | 11 | 1.4 |
| 10M; 8 | `110c6d94` | 68 / 188 | 105 / 307 | 4.4 + 2.9 | 12.1 | 32 | 2.3 |
| 10M; 4 | gateways of `616c7dad` | 51 / 136 | 79 / 155 | 2.6 + 2.0 | 5.8 | 28 | 4.0 |

- **The slowest gateway sets the latency.** Hosts took 15 of the 64 gateway cores in the first row. The rows with 4 gateways kept the better machines and make half the calls, so they do not show that fewer is faster.
- **Replies still grow with the collection,** 2.5 times for 3.3 times the texts. They include the loads of new indexes. The bound on stored lists should end that growth, but these sizes do not show it.
- **The 10 minutes failed no request.** A search took 0.12 disk reads. Segments grew from 32 to 61, with 1 merge pending at the end, and a gateway's memory from 3.2 to 4.9 GiB, so neither had leveled off.
- **Ranking every search,** without updates but beside up to 9 pending merges: p99 250 ms at 6,000 a second, with 39 gateway cores. At 12,000 and 18,000, 14 and 46% got 429, with 42 to 44 cores. The limit of plain searches was not measured.

### Failures

With 3,000,000 texts and `b752a723`, a compaction began at second 15. Clients used the six gateways outside the zone that failed. The seconds before any failure had a p99 of up to 631 ms.

| Seconds | Event | Searches with 429 | Updates with 429 |
|---|---|--:|--:|
| 45 to 55 | The leader is dead | 0 | 0 |
| 75 to 85 | An owner is dead | **9,025** | 0 |
| 110 to 130 | A zone is dead: 10 servers and 2 owners | 201 | 0 |
| 150 to 173 | after its return | 0 | **17,861** |
| 173 to 251 | The servers are upgraded | 0 | 317 |
| 251 to 300 | The gateways are upgraded | 1,982 | **26,025** |

- The searches were refused by the admission by scheduling delay, which [was reverted](../decisions/search/slow-owners.md). With `616c7dad` and 10,000,000 texts, the same three kills, for 8 to 10 s and without a compaction, failed none of 600,221 searches and 199,439 updates. Size and code changed together.
- The updates were refused while seals took 13 to 23 s. The tail holds 96 MiB, about 20 s of these updates by calculation, so I infer that it was full. Left to try: a second concurrent seal, or a higher priority for seals. The product's clients retry a 429, and the benchmark counts it as a failure.
- The compaction's command reported an unknown outcome when its gateway was upgraded.
