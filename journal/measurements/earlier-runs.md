# Earlier runs

The manual had these figures until [one comparison](comparison.md) replaced them. Each section names its commit.

[Benchmarking](../../docs/internals/benchmarking.md) defines the workload and the figures. The journal has
[those of 0.1.0](performance-0.1.0.md).

## The archive

[The `archive` mix](../../docs/internals/benchmarking.md) has texts of 1,000 words. The goal is 100 million of them on 40 servers and 8 gateways, and **that size has not been run**.

### One server

1,000,000 texts on one server and one gateway, which shared an otherwise idle 32-core AMD EPYC virtual machine with the load generator. Commit `985dbd90` ran three times on the new seed 8401; the three rows of ranked searches are of the earlier `22259511`.
No request failed, and every answer was right; the order of ranked ones is not checked. **The fourth release and OpenSearch ran separately, not alternated with it,** on other such machines, with seed 1 and steps of 15 s.

```sh
scripts/benchmark_archive.py --documents 1000000 --duration 10 --seed 8401 --steps searches ranked faceted updates
experiments/opensearch/archive.sh --duration 15 --steps searches ranked faceted updates
```

| At 3,000 searches a second | Three runs | Fourth release | Plaintext OpenSearch 3.5 | Goal |
|---|---|--:|---|---|
| CPU ms a search, with 1,000 updates a second | 0.57; 0.59; 0.54 | 1.11 | 3.32; 3.51 | a sixth of OpenSearch's: borderline |
| its p99, ms | 6.4; 7.0; 5.8 | 7.6 | 119; 193 | 5: **missed** |
| Without updates: CPU ms | 0.41; 0.44; 0.42 | 0.76 | 1.54; 1.81 | |
| its p99 | 3.7; 4.4; 4.1 | 5.1 | 11; 25 | |
| Ranked, without updates: CPU ms | 0.66; 0.66; 0.64 | none | 1.60; 1.85 | half of OpenSearch's: met |
| with three facets | 0.79; 0.80; 0.73 | none | overloaded | |
| its p99 | 5.8; 5.8; 5.1 | | | |
| KB between gateway and server, a search | 3.1; 3.1; 3.1 | 10.1 | | |
| Searches that the server intersects | 56%; 56%; 56% | 79% | | half: met |
| Imported texts per CPU-second | 1,672; 1,608; 1,645 | 749 | 1,229; 1,035 | twice OpenSearch's: **missed** |
| Import, seconds | 68; 75; 77 | 254 | 59; 73 | |
| Stored KB a text, one copy | 21.9; 21.7; 21.9 | 43.5 | 6.1; 6.0 | 17: **missed** |
| Gateway memory, bytes a text | 860; 862; 858 | 950 | | |
| its peak in the import, GiB of 128 | 19.9; 17.1; 18.4 | 10.2 | | |

A step of 10 s includes few merges.
The journal has [earlier figures](archive-format-9.md) and [the roofline](archive-baseline.md).

### Hits and facets

One run of each script with `22259511`, with one search at a time. [The quality of the ranking](../../experiments/relevance/README.md) is measured separately.

```sh
experiments/hits/measure_hits.py contracts/    # the CUAD contracts, on 5 servers
experiments/hits/measure_facets.py             # 100,000 archive texts, on one server
```

| 20 ranked hits with metadata and excerpts | Median of each query, ms | Maximum | CPU ms |
|---|--:|--:|--:|
| Texts of 6 KB | 5.7 to 8.2 | 18 | 26 |
| DOCX with 50 KB of text | 6.8 to 12 | 20 | 26 |
| DOCX with 1 MB of text | 26 to 36 | 66 | 180 |
| Scans | 4.6 | 10 | 10 |

| CPU ms of a ranked search with at least this many matches | 1 | 10 | 100 | 1,000 | 10,000 | 100,000 |
|---|--:|--:|--:|--:|--:|--:|
| Without facets | 0.89 | 0.81 | 0.88 | 0.89 | 0.93 | 0.78 |
| With three | 0.85 | 0.83 | 1.29 | 1.03 | 1.43 | 1.66 |

### On 48 machines

One run of commit `e9a5a675` with 10,000,000 texts on 40 servers of 4 cores and 8 gateways of 8, with steps of 10 to 18 s. Each is a virtual machine on a shared host, and two rounds of echoes between them
take 60 to 200 ms at p99. The gateways ran with and without [divided indexes](../../docs/internals/partitioning.md), which 100 million texts need. A quarter of the searches are ranked, with facets, and all 208,174 sampled answers were right.

```sh
sealdex bench load --archive --documents 10000000    # each generator runs a partition of these
sealdex bench run --mix archive --rate 6000,6000 --update-rate 2000 --ranked-fraction 0.25 --duration 18 --check-fraction 0.1
```

| | Whole indexes | Divided | Goal at 100,000,000 |
|---|--:|--:|---|
| Import, seconds | | 340 | 14,400 |
| Stored KB a text, with all redundancy | 65 | 65 | 50: **missed** |
| A gateway's memory, GiB | 7.7 | 3.1 | 32; [about 22 (23 GB) by calculation](../../docs/operations/deployment.md#sizing) |
| 6,000 searches a second: p50 / p99, ms | 21 / 82 | 41 / 99 | |
| KB that gateways send and receive for a search | 26 | 33 | 40 |
| Searches that servers intersect | 68% | 69% | half |
| With 2,000 text updates a second: p99 of two steps | 168; 107 | 319; 255 | 100: **missed** |
| 12,000 searches a second: p99 | 83 | 197 | |
| 24,000 | 129 | **37% refused** | |
| The leader is killed, with updates | | no failure, p99 152 | 150 |

Commit `7a46ab87` overlaps the owners' work with the read barrier, and admits slower searches. It ran once on other such machines, with divided indexes of 8,000,000 texts, 6,000 searches and 2,000 updates a second. No request failed.

| | p99, ms | Goal |
|---|--:|---|
| Without failures | 205, and 295 for `e9a5a675` on the same machines | 100: **missed** |
| An owner of indexes is killed: the worst second | 610 | 150: **missed** |
| A zone of 10 servers and 2 owners is killed | 453 | 1,000 |

The journal has [where the time goes](where-the-time-goes-partitioned.md), and [earlier runs](where-the-time-goes-format-9.md) beside the fourth release.

## CPU time of a search on labels

`day` with 300 users, on 1,000,000 documents, 5 servers and one gateway, which shared an otherwise idle 32-core AMD EPYC virtual machine with the load generator.
Commit `da97612c` ran three steps of 1.5 to 3 s for each row, with `experiments/search-costs/measure_search_costs.py`. Steps in which the host stalled the machine are in parentheses. [The journal](search-costs.md) has the profile.

| Load | µs a search, in all processes | Target |
|---|---|---|
| 3,000 searches a second | 379; 333; 388 | |
| and 800 updates | (1,133); 683; 720 | 350: **missed** |
| A closed loop of 256, and 800 updates a second | (266); 155; 153 | 70: **missed** |

## Padding and the audit log

**This section precedes jobs, containers, file entries and segment format 9. The figures after it are of still earlier commits, and were not measured again.** The index of labels is now [padded](../../crates/sealdex-segment/src/format/mod.rs), and every reply waits for the fsync of its
[audit record](../../docs/operations/monitoring.md#audit-log), which a search [now overlaps](../decisions/access/audit-log.md). So expect their index sizes to be at least 50% larger, and their imports, rebuilds, gateway starts and searches to be slower.

Commit `5981e486` alternated three times with `02e92fa8`, which has neither change. 1,000,000 documents were on 5 servers and 2 gateways, which shared an otherwise idle 32-core AMD EPYC
virtual machine and its one disk with the load generator. The `firm` and `peak` figures of the first column are of the later `f08dd3da`, with `firm` for 5 s. No request failed, and no answer was wrong.

```sh
GATEWAYS=2 scripts/benchmark-local.sh sh -c '
  $SEALDEX_BIN bench run --mix firm --concurrency 256 --duration 6
  $SEALDEX_BIN bench run --mix peak --rate 3000 --duration 8
  $SEALDEX_BIN bench run --mix day --rate 3000 --duration 6 --users 600'
```

| | Three runs | `02e92fa8` |
|---|---|---|
| Import, documents a second | 45,408; 45,378; 46,399 | 55,296; 80,054; 80,674 |
| Index bytes a pair | 74.4, which **misses** the goal of 60 | 50.4 |
| `firm`, closed loop: searches a second | 54,177; 54,040; 51,625 | 59,506; 61,569; 64,540 |
| `day` at 3,000 a second: search p50, ms | 2.0; 1.7; 1.7 | 1.4; 1.3; 1.2 |
| search p99 | 4.4; 7.2; 3.4 | 3.1; 2.8; 2.7 |
| update p99 | 12.8; 23.7; 11.5 | 11.8; 11.2; 10.8 |
| `peak` at 3,000 a second: search p99, ms | **285; 289; 385** | 3.0; 3.2; 2.7 |
| update p99 | 506; 590; 569 | 167; 387; 408 |

In `peak`, the fsync waited while servers freed deleted files, which they now do [in steps](../decisions/storage/stepwise-deletion.md). With 400,000 documents in three alternated runs, that lowered the search p99 from between 48 and 103 ms to at most 4.2, and the update p99 to 12.
The journal has [more figures, and the costs of earlier fixes](cost-of-correctness-fixes.md).

With format 9, such an import on 12 cores reached [60,000 to 66,000 documents a second](../decisions/updates/import-overlap.md) on another machine, with its files in memory, which **misses** the goal of 110,000. The index of 500,000 such documents takes [72 bytes a pair](../decisions/index/label-padding.md), which **misses** the goal of 56.

## One machine

1,000,000 documents on 5 servers and 1 gateway with default settings, sharing an otherwise idle 32-core AMD EPYC virtual machine with the
load generator. Commit `9a79c2b` alternated three times with the second release, `fab3d6f`, on the new seeds 9851 to 9853, and its generator sent the searches to both.
Every answer was checked, and none was wrong. Steps lasted 6 to 10 s, so compare figures in the same position.

```sh
SEED=9851 scripts/benchmark-local.sh target/release/sealdex bench run --seed 98512 --mix day --concurrency 256 --duration 8
```

| | Three runs | `fab3d6f` | Goal |
|---|---|---|---|
| `day`, closed loop: searches per CPU-second | 7,272; 6,505; 6,720 | 4,111; 4,435; 3,846 | 2.5 times: **missed**, 1.5 to 1.8 |
| searches a second | 45,388; 41,850; 42,892 | 14,202; 14,988; 13,621 | |
| `firm`, closed loop: searches per CPU-second | 11,784; 10,977; 12,205 | 16,698; 16,458; 13,606 | that of 0.1.0, about 27,600: **missed** |
| searches a second | 55,571; 52,486; 57,245 | 40,466; 40,065; 33,015 | |
| `day` at 3,000 a second: busy cores | 2.9; 3.0; 2.8 | 3.2; 3.2; 3.4 | |
| search p99, ms | 3.2; 3.7; 3.4 | 4.3; 4.1; 5.8 | |
| update p99, ms | 10.5; 10.9; 12.5 | 12.0; 11.1; 12.7 | |
| Import: documents per gateway CPU-second | 18,418; 17,918; 17,474 | 12,613; 16,380; 15,379 | 10,000 |
| Index bytes a pair | 50.4 | 53.0 | 60 |

A `day` search at that rate takes 1.8 KB and 3 calls, updates included, and servers intersect 85% of the searches.

**`firm` runs 10 to 33% fewer searches per CPU-second than in the second release.** The gateway now intersects the resident lists itself, and has 8 request threads instead of 2.
`--gateway-threads 2` gave a quarter more for each CPU-second on another machine, at three fifths of the rate. Three quarters of the gateway's time is outside the search kernel, with [no large item](../decisions/index/search-kernel-vectors.md).

### Against plaintext search

[OpenSearch](../../experiments/opensearch/README.md) with three copies alternated with Sealdex on such a machine, on `day`.

| | Sealdex | OpenSearch | Goal |
|---|---|---|---|
| Busy cores at 3,000 searches a second | 2.6; 2.6; 2.6 | 7.8; 7.6; 8.3 | a fifth: **missed**, a third |
| Search p99 at that rate, ms | 2.8; 2.9; 2.7 | 82; 49; 71 | |
| Highest tested rate with p99 under 50 ms | 50,000, at 9 ms | 3,000 in one run; 6,000 in none | 5 times |

The search kernel ran on one core of an Intel Xeon beside other load, in turns with plaintext Tantivy.

```sh
cargo run --release --manifest-path experiments/peers/Cargo.toml -- --seed 9851 --pass-seconds 1 --engines sealdex,tantivy --file opinions.jsonl
```

| Mix | Times Tantivy's speed | Goal |
|---|---|---|
| `firm` | 1.51; 1.64; 1.75 | 2: **missed** |
| `common` | 26; 28; 24 | 2 |
| `real`, 1,863 court opinions, at 30 bytes a pair | 3.97; 3.96; 3.94 | 2 |

### Other workloads

`day` in a closed loop of 128 with 600 users, on one server with four full segments (3,125,000 documents), on that Xeon. Each range is of three runs.

| Variant | CPU time a search, ms | KB a search | Index bytes a pair |
|---|--:|--:|--:|
| Default | 0.12 to 0.13 | 1.1 to 1.2 | 44 |
| `--no-repeats` | 0.12 | 1.1 to 1.3 | 44 |
| `--correlated` | 0.13 | 1.5 | 44 |
| `resident_keyword_count` of 0 | 0.57 to 0.60 | 51 to 52 | 84 |

### Adding files

Files of 2 KB, with `sealdex local --servers 3` on 32 busy cores. [The journal](drives-at-scale.md) has the runs.

| Command | Result |
|---|---|
| `add --sync` of 100,000 unchanged files | 1.4 s, and 94 MB in the client |
| `add` of 10,000 text files | about 4 ms of CPU time each, six times that of `import` |
| `add` of 10,000 messages | about 10 ms each |
| `add --dry-run` of 1,000,000 new files | 1 GB in the client, which holds about 1 KB for each changed file |

## Full scale

50,000,000 documents with 3 billion pairs, on 40 servers (4 cores, 16 GiB) in three zones and up to 8 gateways (8 cores, 32 GiB), with default settings and HTTPS,
at commit `9a79c2b`. Each is a virtual machine on a shared host, and the runs on one or two gateways used two that were chosen for their low floor. Two rounds of echoes from 14 servers,
the *floor*, took 32 to 34 ms at p99 from those two while the cluster was idle, and 49 to 250 ms around the runs. Each figure is from a single step, of 12 to 80 s unless stated.
A sample of the answers was checked, about 274,000 in all, and none was wrong.

```sh
sealdex bench load --seed 12111 --documents 50000000 --output /dev/stdout | sealdex import -
sealdex bench run --seed 12121 --mix day --rate 3000 --warmup 0 --duration 600 --no-repeats --check-fraction 0.02
```

| `day`, searches a second | Gateways | Search p50, ms | Search p99 | Update p99 | Busy cores | KB a search |
|---|--:|--:|--:|--:|--:|--:|
| 3,000 for 10 minutes, no query repeated | 2, just started | 16 | 37 | 79 | 9.1 | 18 |
| its first second; its worst minute | | 22; 18 | 200; 42 | 174; 96 | | |
| 3,000, with 600 users | 1 | 19; 23 | 39; 54 | 61; 70 | 7.2; 7.6 | 18 |
| 3,000 | 8 | 13 | 44 | 79 | 19 | 23 |
| 20,000 | 8 | 17 | 70 | 111 | 33 | 18 |
| 40,000, from four generators | 8 | 35; 37 | 87; 91 | 144; 200 | 48 | 18 |
| 3,000, `fab3d6f` on the same machines | 8 | 33 | 108 | 238 | 33 | over 131 |
| 3,000, `fab3d6f` | 2 | | 96% time out | | | |

Bytes are all socket traffic between gateways and servers, updates included. Servers intersected 84 to 89% of the searches, and a search on two gateways made 3.9 calls.

| Goal | Measured | Result |
|---|---|---|
| Two gateways: p99 at the floor from the first second, and twice that for updates | 1.1 and 2.4 times the idle floor; 200 ms in the first second, and up to 143 ms in a later 2 s | **missed** |
| 8 busy cores and 25 KB a search | 9.1 cores and 18 KB | cores **missed** |
| p99 of 100 ms on one gateway, and at 40,000 a second on eight | 54 and 91 ms | met |
| One process fails: p99 of 150 ms in every 2 s | no request fails. A killed follower: 63 ms; a paused leader: 61; a killed gateway: 139; a killed leader: 216. A gateway that [restarts](#key-rotation): 92 | **missed** for the leader |
| p99 rises by at most half beside one user's heaviest searches, or the largest merges | from 44 ms to 79 beside `common`, 91 beside `commonest`, and 96 during a compaction, with 299 ms in the worst 2 s | **missed** |
| Three times one gateway's capacity: 90% of the peak goodput | 5,500 of 7,300 a second, or 75%, with a median of 0.34 s. An earlier commit kept 87 and 92% of 6,200 | **missed** |
| Updates and a light user are unharmed then | none fails, but their p99 rises from 70 ms to 1.0 s, and from 62 to 416 ms | **missed** |
| 19 servers are lost: searches are back in 30 s | 102 s when they include 6 whole replica groups, the worst case. No update fails | **missed** |
| Import through the command line in 5 minutes | 5.3 minutes with no merge left, at 44 bytes a pair. Earlier commits took 7.0 and 7.9 on more contended hosts | **missed** |
| A gateway starts in 30 s with an empty disk, and restarts in 5 s | 15 s; 2.1 to 3.4 s at once, but 6.5 s after a stop of 8 s under load, and up to 14 s after minutes | restart **missed** unless immediate |
| A gateway serves in 6 GiB | 5.5 GiB at first, up to 7.1 GiB in ten minutes with routine merges, and 11.5 GiB during a compaction | **missed** |
| Throughput grows 6 times from 5 saturated servers to 40 | with 1,400,000 documents, eight gateways did not saturate five servers of one core. `firm` in multi-searches reached 76,000 a second with p99 under 100 ms, and 128,000 on 40 (`33c1178`) | **not shown** |

At `33c1178`, the first page and count of the commonest keyword took about 50 ms behind 1,000 walls, and all its 20 million IDs 1.6 to 2.0 s uncompressed from another machine.
The journal explains [imports, merges and rebuilds](../decisions/storage/bulk-transfers.md) and [overload](../decisions/resources/overload.md#at-full-size).

Not measured on this code: the loss of a zone, correlated keywords or no resident keywords at this size, an index larger than memory, distant gateways, and updates with large contents.

### Key rotation

The same corpus and `day` at 3,000 a second, on other such machines with 4 gateways, at commit `4dca7d3`. No request failed, and no checked answer was wrong, also after a restart with only the new key.

| Phase | Seconds | Search p50, ms | Search p99 | Its worst 2 s | Update p99 |
|---|--:|--:|--:|--:|--:|
| Before | 45 | 15 | 46 | | 84 |
| Each gateway restarts in turn, in 4 s | 85 | 18 | 58 | 92 | 105 |
| The rotation rewrites 123 GiB of segments and 28 GiB of records | 785 | 17 | 122 | 1,900 | 185 |

A gateway peaked at 10.4 GiB. The cause of the spikes is unknown. On one idle machine with 5 servers, `rotate-key` took 0.6 s for 1,000 documents and 20 s for 1,000,000. Large contents are not timed; each is copied once.

### Power loss and partitions

9 servers and 2 gateways on separate machines, with 300,000 documents, had 7 power losses and 5 partitions in 3 minutes. Three of the losses hit all servers, one of them with both gateways.
The [history checker](../../docs/internals/testing.md#fault-campaigns) found no violation in 154,981 operations, and all 205,154 answers of a concurrent `day` were right.

### Full text

The `text` mix on 3,000,000 documents with stored contents, on other machines of the same kind with 8 gateways and a floor of 38 ms. A search moved 91 KB, and 23 to 25 cores were busy.
No request failed, and the 184 checked answers were right. This run had one copy of each word's positions, and so segments that were 18% smaller. The three copies do not change what a search reads.

| At 3,000 searches a second, the worse of two steps, ms | Words | Phrases | Prefixes | Proximity | Rare phrases | Empty results | Unrelated proximity | Sorted by date |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| p50 | 12 | 18 | 14 | 20 | 27 | 27 | 38 | 24 |
| p99 | 51 | 67 | 49 | 80 | 83 | 76 | **251** | 84 |

The goal is 100 ms for words and 250 ms for the rest. Unrelated proximity is at that limit: 247 ms in the other step, and 324 ms in 136 searches of the warm-up.

| Exact count on the idle cluster, three times each | Time | Goal |
|---|---|---|
| Four phrases, such as `"of the"` | 10 to 41 ms | 250 ms |
| `contract w/5 breach`, `court w/5 state`, `the w/5 of`, `the w/50 of` | 63 to 98 ms | 1 s |
| `court w/5 jurisdiction` | 0.7 to 0.9 s | 1 s |
| `the w/5 contract` | **2.8 to 3.9 s** | 1 s |

## Query forms

The cost of each [query form](../../docs/reference/query-syntax.md) in one segment. A count or a sorted page pays it in every segment, and another page in as many as fill it.

```sh
python3 experiments/text-lists/measure_queries.py target/release/sealdex opinions.jsonl [--generate 47000]
```

The small segment has 1,863 US Supreme Court opinions from CourtListener, with 8.7 million tokens. The full one has 47,000 documents made of their
passages, with 154 million. Each cell is the mean of up to 200 searches over HTTP: KB between gateway and server / calls / CPU ms of both.
With one server, a call is a round. The 32-core virtual machine was shared, so the CPU times are noisy.
The figures precede `b6d62bf`, and so the [audit log's fsync and the padding of labels](#padding-and-the-audit-log). The padding leaves the size of the small segment unchanged.

| Form | Small, with the count | Full, 20 IDs | Full, with the count |
|---|--:|--:|--:|
| Three words | 0.2 / 2.0 / 0.3 | 0.6 / 2.0 / 0.5 | 0.6 / 2.0 / 0.3 |
| Phrase of 2 words | 1.8 / 2.3 / 0.4 | 4.6 / 2.9 / 0.6 | 5.2 / 2.9 / 0.5 |
| Phrase of 3 words | 3.4 / 2.8 / 0.5 | 14 / 3.1 / 0.8 | 16 / 3.0 / 0.7 |
| The same, sorted by date | 3.4 / 2.8 / 0.7 | 16 / 3.1 / 1.1 | 16 / 3.1 / 1.0 |
| Phrase of 150 words | 81 / 4.0 / 2.0 | 186 / 5.9 / 3.8 | 182 / 3.8 / 3.2 |
| Phrase without a match | 0.8 / 2.0 / 0.5 | 0.9 / 2.1 / 0.5 | 0.9 / 2.1 / 0.5 |
| `"of the united states"` | 62 / 3.1 / 1.5 | 20 / 3.1 / 1.0 | 20 / 3.1 / 1.0 |
| Prefix of 5 letters | 1.3 / 2.9 / 0.5 | 14 / 3.0 / 0.9 | 14 / 3.0 / 0.9 |
| `indemnif*` | 1.7 / 3.1 / 0.5 | 5.9 / 4.2 / 1.5 | 5.9 / 4.1 / 0.5 |
| `w/5` of nearby words | 29 / 3.1 / 0.9 | 98 / 4.4 / 1.8 | 547 / 3.6 / 5.8 |
| `w/5` of unrelated words | 18 / 3.1 / 0.8 | 128 / 4.7 / 2.0 | 316 / 3.2 / 3.5 |
| `w/5` of two prefixes | 44 / 4.7 / 1.6 | 112 / 6.2 / 2.5 | 711 / 5.5 / 8.6 |
| `the w/5 of` | 7.7 / 3.1 / 1.0 | 52 / 4.1 / 1.0 | 102 / 4.2 / 2.5 |
| `court w/5 state` | 125 / 3.1 / 2.0 | 47 / 4.1 / 1.0 | 176 / 3.1 / 2.0 |
| `court w/5 federal` | 101 / 3.1 / 3.0 | 37 / 4.1 / 1.0 | 2,265 / 8.6 / 24 |
| `the w/5 contract` | 775 / 3.2 / 8.5 | 57 / 4.1 / 1.5 | 13,731 / 30 / 142 |

Two of a segment's 32 commonest words have their own list, up to `w/64`. The count of another proximity reads the positions of its words,
which takes a link of 100 MB/s up to 11 s for `the` in 64 full segments. Add a label such as a client.

### Size and build

The table above is of segment format 8. In format 9, a lookup reads 1 KB for 0.25.

```sh
cargo run --release --manifest-path experiments/text-lists/Cargo.toml -- archive.jsonl --depth 8 --spill-directory /tmp [--queries 1000]
```

The [text lists](../../crates/sealdex-scheme/src/segment/text/mod.rs) take 10.2 bytes a token for the 1,863 opinions, and 11.7 in a segment of 390,625 `archive` texts, which takes about 160 ns of CPU a token to build.

| Form | A count in that segment: mean KB / CPU ms | A page in 100 million texts, calculated: p99 MB / CPU ms |
|---|--:|--:|
| Phrase of 2 words | 37 / 0.3 | 0.3 / 5 |
| Phrase of 3 words | 45 / 0.4 | 15 / 60 |
| Phrase of 6 words | 45 / 0.3 | 68 / 258 |
| Prefix of 5 letters | 62 / 0.5 | 0.01 / 0.1 |
| `w/5` of unrelated words | 883 / 4.3 | 56 / 198 |

Each figure is the median of three keys. Gateways that divide the index divide those reads too. With eight, the slowest pages take [about 230 ms by calculation](../decisions/search/text-pages-on-owners.md).
