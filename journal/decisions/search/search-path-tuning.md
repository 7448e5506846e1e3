# Tuning the search path of a cluster

## Problem

A `firm` search of 1,000,000 documents cost the cluster 74 µs of CPU, twice the target. At 3,000
searches a second its p99 was 2.1 ms, but 5.3 ms during a stream of the commonest keyword, 13.3 ms
during an import and 25.2 ms during a compaction. The target allows twice the first figure.

All runs used 5 servers and one gateway on 16 cores of a 32-core EPYC virtual machine, on which
other jobs were often compiling. Unless stated, builds had no LTO. **Most latencies are single runs of
2 to 8 s**, and repeats differed by up to two times. The final figures are in [performance-0.1.0.md](../../measurements/performance-0.1.0.md).

## Protecting small searches

Each row is one change against the build before it. Compare figures only within a row.

| Change | Background | `firm` p99 before, ms | After | Kept |
|---|---|--:|--:|---|
| Own runtimes for the large and bulk lanes | compaction | 25.2 | 8.4 | yes |
| | import | 13.3 | 9.2 | |
| | stream | 5.3 | 4.7 | |
| HTTP connections with a large body move to the large runtime | stream | 4.7 | 5.1 (busy machine), 3.2 (idle) | yes |
| A 0.3 ms time slice for search threads | stream | 3.2, 3.4 | 2.8, 2.5 | yes |
| Nice 5 and a long slice for the large runtime | stream | 2.8 | 2.1 | yes |
| A long slice for bulk threads | import | 12.3, 7.5, 9.9 | 11.5, 7.8, 5.5 | yes |
| `SCHED_IDLE` for bulk threads instead | import | the same | 6.6, 7.8, 7.4 | no |
| Purging free memory on its own thread (one request thread) | import | 17.3 | 6.6 | yes |
| 4 build threads instead of 12 while searches run | import | 4.2, 6.6 | 2.2, 4.3 | yes |

- **Runtimes.** They also let a stream use eight threads: 410,000 IDs took 21 ms instead of 31.
  The snapshot's lock is taken on the search runtime even for a large search, because a fair lock
  that is granted to a task on a busy thread blocks everyone behind it.
- **Moving connections** has no gain that these runs can separate from the machine's load. It stays
  because a stream of 20 million IDs otherwise writes 460 MB from a search thread.
- **Nice values were not enough.** I expected nice 10 to make builds invisible. But the load generator
  itself started searches up to 3 ms late, and each search thread spent 0.6 s of a 6 s run in the run queue.
  The trials of long slices used 10 ms and `SCHED_BATCH`. The product uses the normal policy with 5 and
  20 ms, so that a large search can preempt a build.
- **`SCHED_IDLE`** was no better than slices beyond the noise, and its weight would all but stop a merge
  on a machine that other programs keep busy.
- **The allocator.** A profile of the gateway's search thread showed `madvise`: mimalloc returns expired
  memory on whichever thread allocates next, here the buffers of a finished build.
- **Fewer build threads** cost time: a compaction under search load took 17 to 22 s instead of 16.
  A gateway that answers no searches still uses all build threads.

Not solved: some publications are followed by a gap of 10 to 40 ms without a reply, visible in the
audit log's timestamps. Searches then wait for the deletion delta and the new segments' summaries.
I did not find which of these takes the time. The worst runs of an import and a compaction still
raise p99 by 2.4 and 2.2 times.

Another suspect is the growth of a process's file descriptor table when a short stall opens many
connections. With a table grown in advance, by inheriting descriptor 4,000 in the cluster and the
generator, a cold start at 20,000 a second had a p99 of 13.5, 4.2 and 4.7 ms, against 5.7, 69.6 and 5.1.
That is too few runs to decide, and the product does not do it.

## CPU time

`firm` with 256 concurrent searches, in three alternating runs of 2 s.

| Build | Searches per CPU-second | Searches a second, median |
|---|---|--:|
| Start | 14,945; 15,957; 18,508 | 44,500 |
| Own runtimes, moving connections | 13,626; 15,037; 16,361 | 41,700 |
| Fewer allocations, and prefetching keyword counts across a batch | 15,593; 15,776; 16,291 | 44,000 |
| Time slices and the purge thread (also a new replica choice) | 16,319; 16,494; 18,867 | 46,000 |
| Thin LTO, the release default | 16,704; 17,864; 21,349 | 49,500 |
| One request thread in each process (not chosen) | 18,805; 19,849; 26,520 | 30,400 |

No single step exceeds the spread of its runs, and the code changes together gain about 3%.

- **Allocations.** A search now normalizes its keywords in place, keeps its digests inline and is freed
  by the task that allocated it. The allocator's three largest functions fell from 10.7% to 6.7% of the gateway's samples.
- **Two threads cost a quarter more gateway CPU than one** (47 against 36 µs at the start), probably
  because each search's memory moves between cores. One thread would improve the target figure, but
  loses 40% of the peak rate, and had a `peak` p99 of 3.0 ms against 2.1. A runtime for each core
  was not built: each would need its own batches, which multiplies the messages of a large cluster.
- **Huge pages** were a wrong guess. 95% of a server's resident memory was already in huge file mappings on this kernel.
- **Fat LTO with one codegen unit** gave 12,443 to 16,248 against 11,777 to 14,841 in four alternating
  runs on a busier machine, and took 8 minutes to build. It is not used.
- **Large searches on the large runtime's own threads**, instead of a blocking thread for each segment,
  raised `common` from 746, 748 and 777 searches per CPU-second to 803, 818 and 822.

The gateway's profile is now flat: 41% is the operating system, and no function of ours has 4%.
Much more would need several searches in one HTTP request.

## Single operations

The CLI's 8 ms had been attributed to the allocator's huge pages. 100 searches took 0.91 s with them
and 0.90 s without, and their profile is flat. The first page of the commonest keyword still takes
5 ms, because its exact count needs every posting. Neither was changed.
