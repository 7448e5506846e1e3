# Verified search at full scale

The figures are in `docs/performance.md`. This is what the profiles showed. Nothing below has been fixed or tried yet.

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
