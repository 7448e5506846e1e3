# Bottlenecks that appeared only at scale

All runs used virtual machines with a 2 ms round trip, whose network goes through user-space tunnels
and whose hosts have other tenants. The first had 10,000,000 documents on 9 servers and 2 gateways; the
others had 50,000,000 on 40 servers and 8 gateways. Unless a row says otherwise it is one run of 8 to
13 s, and repeats of one configuration differed by up to 40% at p99.

## Segments were not in memory

With 10,000,000 documents the cluster saturated at 5,500 searches a second, and p99 was 41 ms at 1,000.
A quarter of a server's time was in page allocation. The kernel had evicted segment pages although half
of the memory was free: these machines reclaim idle pages, and any page of a segment is idle most of
the time. Servers now lock segments while they fit. This was not measured by itself; the next run had
five times the data and served 10,000 a second.

## Hedged reads collapsed an import

The first import of 50,000,000 documents had published 34,000,000 after 8 minutes, and gateways logged
that nearly all 40 servers had been silent for 5 s. The first guess was too many large reads at once,
so they were bounded to 64 MiB. It did not help. The real cause was small reads. An import reads
hundreds of manifests of about 600 KB. When one took over 130 ms, its hedge read the same range from 14
other fragments, and did so again every 130 ms. Gateways received up to 26 GB where about 4 GB was
needed. The hedge delay now grows with the bytes of the hedge, and quadruples each time.

Two more faults slowed the same run. Every gateway built its shards in the same order, so all uploaded
to the same three servers: disks held between 1.1 and 8.8 GB. And one connection carried each segment,
at about 40 MB/s. Shards are now built in random order, and chunks are striped over the replicas. With
these changes together, and one import for each gateway instead of four, the import took 313 s.

## Typical searches counted as large

The limit above which a search runs by itself was a constant that suited 5 segments. With 85, many
ordinary searches exceeded it, and each paid for its own barrier and 26 messages.

| `peak` | 3,000/s: server cores | 12,000/s: achieved | p99 |
|---|--:|--:|--:|
| Fixed limit | 20.6 | 9,258 | 3,162 ms |
| Limit proportional to the server count | 15.3 | 11,940 | 102 ms |

## All batches shared one core

At about 30,000 searches a second latency rose to seconds, while gateways used 2.5 of their 8 cores.
Two wrong guesses came first: the tunnels' bandwidth, and a thread that `top` showed at 100%, which was
the process total. A single gateway with a local client also stopped at 3,100 a second, which ruled
out the servers and the load generators.

The cause was the snapshot lock. A task that releases a tokio lock wakes the next holder on its own
thread, and that holder cannot run until the task yields. The task went on to decrypt its batch for
10 ms or more. So the lock, which is held for microseconds, serialized the decryption. One yield after
the release fixed it.

| `peak`, about 95 segments | 30,000/s: achieved, p99 | 38,000/s: achieved, p99 |
|---|--:|--:|
| Read lock when the snapshot is current, alone | 27,500, 999 ms | 24,900, 4,178 ms |
| And the yield | 30,100, 123 ms | 37,500, 200 ms |
| And batches limited to 5 ms of estimated work instead of 32 (rejected) | 29,800, 158 ms | 37,600, 197 ms |

These rows are from one of four load generators, with its rate multiplied by four.

## The tail at 3,000 a second

Timers in each phase showed two round trips of 4 to 6 ms and 0.2 ms of work between them. The p99 of a
batch followed the gateway's stolen CPU time: 16 ms on a machine that lost 1% of a core to its host,
and 99 ms on one that lost 148%.

| Tried | Result |
|---|---|
| Replica choice by measured latency, and hedging at the 95th percentile instead of 3 times the mean | No gain that the noise would show: p99 54 ms before, 75 ms after, 60 to 100 ms in later runs. Kept, because it bounds hedges to 5% of the calls |
| CUBIC instead of BBR | p50 19.5 against 18.3 ms, p99 60 against 70 ms: within the noise. Not kept |
| The generator picks the gateway with the fewest requests in flight, and three of the most contended gateway machines were replaced | 20,000/s went from p99 6,200 ms to 105 ms. This is a change of the test, not of the product |
| Deletion checkpoints in a publication of their own | The first 10-minute run stalled four times for 250 to 750 ms, twice at an interval that matched the checkpoints. Every gateway loaded 6 MB while its searches waited; now gateways that are up to date skip it. **A wrong guess:** the second run stalled at the same seconds, 173 and 348. Those are 2^19 and 2^20 searches, where the generator's vector of answers doubled, and its start delay reached 530 ms. The change has no measured gain |

## Tests that were set up wrongly

The first power-loss run ended with a liveness violation, and no server restarted. The test had copied
the configuration bundles to the disk without a sync, so the power loss emptied them. The run was
repeated with synced bundles, and the same seeds and schedule.

One scaling run reported 3,227 wrong answers. A second generator had been started on the same cluster
while the first was still running, and each sent updates that the other's model did not have. Its examples
were overwritten, so two checks followed. Overload alone, 150,000 searches a second on 10 servers, gave 0
wrong of 99,517. Two overlapping generators on a healthy local cluster gave the same pattern: 804 wrong for
the first and 0 for the second.

Two attempts to confine the servers' memory failed, because the process that was to occupy it was killed.
The third stopped the servers first and left 2.4 GB.

## 19 of 40 servers destroyed

Searches returned after 154 s, but the run showed two faults. If one segment was unavailable, a lookup read
the manifests of all runs, so a seal took 39 s. And `status` waited behind that work for most of a minute.
Both are fixed. Single searches also took 5 to 6 s afterwards, when the survivors held more segments than memory.

## Segments that are not in memory

A server with a cold cache locked its segments at 45 MB/s, because the mapping for searches disables read-ahead. It now
reads each file through a second mapping first. After the guest's cache was dropped, 10 to 11 GB were locked within 8 s,
over 90% of them in huge pages. The host may have cached the disk.

When the index exceeds memory, a request used to fault its pages in one at a time. Each of its prefetches now also starts a disk read.
The table is `peak` on 5 servers with 7,000,000 documents: 10.1 to 11.4 GB of segments each, with 2.8 GB of memory left available by
another process. One run of 4 or 5 s for each cell; the first column follows a restart of the servers.

| p99, ms | 50 a second | 600 | 1,500 | 3,000 |
|---|--:|--:|--:|--:|
| Page faults | 356 (33 when repeated) | 100 (40) | 208 | 258 |
| `MADV_WILLNEED` for each prefetch | 40 | 44 | 39 | 147 |

At 3,000 a second each server reads 30,000 to 60,000 pages a second, so the disk decides the rate.

## Scaling from 5 to 40 servers

Servers were never the limit: at 160,000 searches a second the 40 servers used 19 of their 160 cores. Each gateway's
tunnel saturates at about 80,000 packets a second, so what counts is the traffic that a larger cluster adds for each search.
Above 40 ms of latency, TCP also acknowledges each request by itself, which adds 15,000 packets a second and makes the knee sharp.

| 40 servers, 8 gateways, 7,000,000 documents | p99 at 160,000 a second, ms | At 200,000 | Gateway cores at 160,000 |
|---|---|---|--:|
| 32 shards | 98; 104 | 162 | 23 to 24 |
| Twice the batch interval (rejected) | 128 | 221 | 24 |
| 4 threads instead of 8 (rejected) | 103 | 281 | 22 |
| Searches of twice the cost join batches | 96; 82; 94 | 132; 137; 133 | 23 |
| **and 16 shards** | 76; 73 | 92; 95 | 18.5 |

Sixteen shards over 13 replica groups is a real trade-off: by calculation, the fullest group holds 1.6 times the mean
instead of 1.2 times. It applies only below 13,000,000 documents, where that group holds at most 4.3 GB, so throughput won.

Not built: fewer and wider replica groups while the index is small, such as 8 groups of 5 servers. That would remove 10 of a batch's 37
messages and balance 16 shards exactly, for five copies of the index instead of three.

## Many processes on one machine

`sealdex local` with 1,000,000 documents on 8 cores, with 300 searches and 800 updates a second. The machine was saturated with 100 servers,
so only the counts are of use. This was before the shards were halved.

| Servers | Segments | Servers asked in round 1 | Files on one server | Gateway, MiB | Leader's cores | Wrong answers of about 4,200 |
|--:|--:|--:|--:|--:|--:|--:|
| 5 | 5 | 2 | 33 | 294 | 0.60 | 0 |
| 40 | 33 | 13 | 44 | 435 | 0.58 | 0 |
| 100 | 136 | 33 | 147 | 356 | 0.68 | 0 |

The leader's column is that of the busiest server. Four of the 100 servers could not listen: that machine's ephemeral ports start at 16,384, and
outgoing connections had taken their ports. My first guess was a fault in the verification of their logs. Ports are now chosen outside the
configured range.

## Stalls every two seconds

Several runs began with stalls of about 200 ms, two seconds apart, for up to 20 s. I first suspected the first seal, and then
the leader, because one series ended when the leader was cut off. But each series began just after a gateway had finished large
merges, or after the generator's machine had finished checking 1.8 million answers. Linux reports free pages to its host every two
seconds, which fits. This was not confirmed by a trace.

## Merging the whole index under load

All shards grow at the same rate, so their largest merges are due together. With all 8 gateways compacting 50,000,000 documents,
search p99 was 170 ms for 4.6 minutes. With one gateway compacting 7,000,000, it was 55 ms in the first 50 s. Letting only one gateway
merge at a time would give roughly that figure for 35 minutes of every two hours. It is not clearly better, and was not built.

## Not tried

Importing in one pass. Each document is built twice, in a chunk and then in a merge.
