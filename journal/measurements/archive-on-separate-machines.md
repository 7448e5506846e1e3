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
