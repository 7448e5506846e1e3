# The archive: the released commit, OpenSearch and the roofline

## One million texts, one server, no replica

Idle 32-core AMD EPYC virtual machines, shared with the generator, with steps of 15 s at 3,000 searches a second. On the first, `d5e956bc` and OpenSearch ran **once each**.
On the second, OpenSearch ran again, and so did the work in progress on segment format 9, as it was just after the commit "Accept open and wide ranges, and sort by a label field".
Every answer was checked, and none was wrong.

```sh
scripts/benchmark_archive.py --documents 1000000 --binary D5E956BC --generator target/release/sealdex --duration 15 --steps searches positional updates
experiments/opensearch/archive.sh --duration 15 --steps searches ranked faceted updates
```

| | `d5e956bc` | OpenSearch 3.5, both machines | Format 9 in progress | Target |
|---|--:|--:|--:|--:|
| T8: CPU ms a search, with 1,000 updates a second | 1.11 | 3.32; 3.51 | 0.98 | 0.57 |
| its p99, ms | 7.6 | 119; 193 | 5.6 | 5 |
| Without updates: CPU ms | 0.76 | 1.54; 1.81 | 0.65 | |
| its p99, ms | 5.1 | 10.8; 25.3 | 4.4 | |
| T9: imported texts per CPU-second | 749 | 1,229; 1,035 | 1,469 | 2,070 to 2,458 |
| seconds, with merges | 254 | 59; 73 | 121 | |
| T10: stored KB a text | 43.5 | 6.1; 6.0 | 19.1 | 17 |
| of which the index has | 33.2 | | 13.4 | |
| T11: CPU ms of a ranked search | no ranking | 1.60; 1.85 | 0.82 | 0.80 to 0.93 |
| with three facets | | 3.1, overloaded; not run | 0.81 | |
| Bytes between the gateway and the server, a search | 10,112 | | 4,442 | |
| Searches that the server intersects | 79% | | 61% | 50% or more |
| Gateway memory a text: just after a start, and after some steps | 1,100 and 950 bytes | | 1,770 and 880 | |
| its peak in the import, GiB | 10.2 | | 13.7 | |
| A page of a phrase, prefix or proximity at 300 a second: CPU ms, KB, p99 ms | 3.6, 193, 30 | | 3.5, 157, 32 | |

- With facets OpenSearch completed 1,722 searches a second on 5.4 cores and refused the rest. I did not find out what it waited for, so 3.1 ms is not a fair figure.
- Its searches ran on 19 to 37 segments, with no forced merge. A step of 15 s includes few of either system's merges.
- The counter of searches on servers counts each step of a page without a count, so `d5e956bc` reads 179% for phrases.
- An independent generator gave 33.5 KB a text for `d5e956bc`. I did not break down the difference.

## The roofline

The lists come from 20,000 searches of the mix. At 100 million, labels are counted exactly and words in a sample of 1%. A search is on servers if its rarest keyword has
fewer texts than the bound. The rarest keyword has 1,883 texts at the median of one million, and 20,100 at that of 100 million.

| Texts | Bound | On servers | Postings a search | Their entropy, bytes | Segments of 2^19 with the list |
|--:|--:|--:|--:|--:|--:|
| 1 million | 8,192 | 73% | 1,206 | 1,471 | 1.4 of 2 |
| 1 million | 32,768 | 93% | 4,556 | 4,518 | 1.9 |
| 100 million | 8,192 | 36% | 600 | 1,219 | 51 of 191 |
| 100 million | 32,768 | 55% | 3,570 | 6,400 | 87 |
| 100 million | 131,072 | 68% | 13,180 | 20,600 | 113 |
| 100 million | none | 100% | 609,658 | 479,038 | 173 |

So T3 needs a bound near 32,768. The rest is calculated for that bound at 100 million.

| A search | Floor | How | `d5e956bc` |
|---|--:|---|--:|
| Bytes | 11 KB | the entropy, and 87 lists with a token of 32 bytes and a tag of 16 | 1.2 MB, from 60 KB at 5 million |
| Disk reads | 87 | one for each list, with dictionaries and cross-tags in memory. At 6,000 searches a second, 13,000 a second on each of 40 servers | not measured: the index fitted in memory |
| Cycles | 0.8 million, or 0.27 ms | 191 segments at 3 cache misses of 300 cycles; 3,570 postings tested against 2 lists at 50; for the 45% on gateways, 191 blocks of 3,000 | 3.0 ms at 5 million |

| A text | Floor | How | `d5e956bc` |
|---|--:|---|--:|
| Stored, one copy | 4.8 KB | 2.8 of content, 1,000 positions of 12 bits and 360 postings of 10 bits | 43.5 KB |
| Import cycles | 0.45 million, or 150 µs | 5.9 KB parsed at 3 cycles a byte and compressed at 15, 1,000 words hashed at 60, 2,400 postings of positions, pairs and keywords sorted at 100, 17 KB encrypted and copied at 2.5 | 1,336 µs |

The cycle counts are my estimates at 3 GHz, and leave out system calls and HTTP.
