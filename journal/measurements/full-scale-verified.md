# Verified search at full scale

The figures are at the end. This is what the profiles showed. Nothing below has been fixed or tried yet.

## The day mix

With two gateways, each used 3.9 cores for 1,500 searches a second, 2.6 ms a search, and sent about 37 KB for each.

| Share of a gateway's samples | Where |
|--:|---|
| 11% | an iterator's `find`, by reading `OrdinalSet::select_ordinals`: a binary search or a bitmap read for each candidate |
| 10% | the list cache: five lookups for a user's walls in each of 65 runs |
| 6% | the allocator |
| 4% | AES |
| 3.5% | summing each keyword's estimate over 64 summaries |
| 17% | the kernel |

A server spent 39% in `ProbeEvaluator::sum_cells`. `day` has many conjunctions that no pair list settles, and each x-term now has a probe of its own.
Eight gateways use twice the CPU of two, because smaller batches cause more calls. Leads: skip the other walls when the query requires a client
and a run's client labels are disjoint; one cache entry for a keyword across all runs; one merged table of estimates for each catalog; longer batches.

## Updates

The median went from 22 to 41 ms on 10,000,000 documents. A writer now waits for a barrier and for the fsync of its head after the commit. Two causes
were removed after that run, the [doubled interval](fixed-costs.md) and a second barrier round, and their effect is not measured on separate machines.

## Text

At 300 searches a second the servers used 21 cores, 70 ms a search. The likely cause is the reads of erasure-coded records for phrase and proximity checks; it was not profiled.
Beyond capacity, goodput fell from 250 to 24 searches a second, so work that has timed out seems to displace new work. The cluster answered in 0.1 s afterwards.
All searches used one API key, so this says nothing about fairness.

## Import

The 35 GB corpus fitted no single disk, so two machines each imported half. Each shard was therefore built twice, and the merges took as long as the import.
The one-pass path is measured only on one machine.

## A fuzzer forges a tag

With comparison tracing, libFuzzer made the segment reader accept an empty pair list within 3 s. The tag was in no honest reply: the fuzzer had
read it from the comparison that checks it. Without tracing, 30 million inputs found nothing, and a model review confirmed that the builder never
tags that statement. The same run found an overflow of the tail's size by a gateway's command, which is fixed.

## Figures

50,000,000 documents with 3 billion pairs, on 40 servers (4 cores, 16 GiB) in three zones, 8 gateways (8 cores, 32 GiB) and one load
generator. Each is a separate virtual machine on a shared host, with a round trip of 3 ms and links of about 100 MB/s; spot checks showed up to 6% steal time.
The code is commit `3fd3d84`, with default settings and HTTPS. It spaced the log's rounds twice as far apart as today's code, and its updates
often needed one more barrier. Each figure is from a single step. A sample of each run's answers was checked, 85,507 in all, and none was wrong.

```sh
sealdex bench load --seed 411 --documents 50000000 --partition 0/2 --output half.jsonl
sealdex import half.jsonl    # and partition 1/2 from a second machine
sealdex bench run --seed 412 --mix day --rate 3000,3000 --duration 25 --check-fraction 0.01
sealdex bench run --seed 414 --rate 3000,10000,20000,30000 --duration 8 --check-fraction 0.002
```

| Mix | Searches a second | Gateways | Search p50, ms | Search p99 | Update p99 | Busy cores |
|---|--:|--:|--:|--:|--:|--:|
| `day` | 3,000 | 8 | 26; 34 | 106; 123 | 151; 146 | 34; 33 |
| `day`, 600 users | 3,000 | 2 | 63; 54 | 218; 191 | 257; 208 | 18; 18 |
| `peak` | 3,000 | 8 | 19 | 55 | 87 | 25 |
| `peak` | 10,000 | 8 | 25 | 67 | 100 | 32 |
| `peak` | 20,000 | 8 | 39 | 120 | 156 | 41 |
| `peak` | 30,000 | 8 | 65 | 199 | 217 | 48 |

**This misses the goals** of 25 ms and 8 cores for `day`, and without walls it is slower than 0.1.0, which verified nothing. 40,000 a second was not sustained;
the single generator may be the limit there. The journal has [the profile](full-scale-verified.md).

| Operation | Measured | Goal |
|---|---|---|
| Count and first page of the commonest keyword, with 1,000 walls or an exclusion | 88 to 120 ms; 284 ms before its list is cached | 100 ms |
| All of its 20 million IDs, on the gateway's machine | 0.89 to 0.96 s | 2 s |
| The leader is killed during `day` | no failed search; p99 238 ms in the worst second | 150 ms |
| A zone is cut off during `day` | no failed search; p99 119 ms in the worst second | no failure |
| 19 servers are cut off | searches fail for 107 s, and 39 of 135,858 updates get 504 | 60 s |
| Import through the command line | searchable after 5.9 minutes, merged after about 11 | 5 minutes |
| Start of a gateway | first answer after 10.5 s, in 2.2 GiB; at most 3.7 GiB under load | 15 s, 4 GiB |

![Latency while the leader and then its zone fail](failure.svg)

Not measured on this code: runs of over a minute, searches during the largest merges, scaling with the number of servers, an index larger than
memory, distant gateways, and updates with large contents.

### Full text

The `text` mix on 500,000 documents with 579 million pairs and stored contents, on the same machines at commit `763229a`. The import was merged after
3 minutes. All 7,535 answers were right.

| At 300 searches a second, ms | Words | Phrases | Prefixes | Proximity |
|---|--:|--:|--:|--:|
| p50 | 24 | 78 | 42 | 166 |
| p99 | 119 | 913 | 190 | 2,097 |

**The goal of 3,000 a second on six times the data is far off.** At 1,000 a second, 96% of the searches were refused or took over 5 s, and so did three
quarters of the updates. In the first 10 s after the import, at 100 a second, half of the prefix searches took over 5 s.

## Upgrades

These two single runs were first reported in `docs/operations/upgrading.md`. From 0.1.0 to the second release, with 10,000,000 documents without
contents on 40 servers and 8 gateways, searches failed for 94 s: 21 s to restart every process and 73 s to rebuild. From the second
release to segment format 7, with 50,000,000 documents on 8 gateways, they failed for 146 s.
