# Where the time goes, on 40 servers and 8 gateways

**The question, written before the run.** One machine shows CPU time and bytes, but not what limits `d5e956bc` once they cross real links.
For an import of `archive` and for its searches beside 2,000 text updates a second: are the machines computing, sending, on disk or waiting,
how far is each phase from the hardware's limit, and why are the last machines last? The expectation from one machine is that an import is
bound by the gateways' links (about 100 KB a text) and searches by their CPU.

## The setup

`d5e956bc` with default settings and HTTPS, on 40 servers (4 cores, 16 GiB), 8 gateways (8 cores, 32 GiB) and 8 generators (4 cores), each a virtual machine with 24 GB of free disk.
**This is 5,000,000 texts, a twentieth of the target: 100 million would take 13 TB, and the servers had 0.96.** One run, which took 71 core-hours. All 402,190 checked answers were right:
every one without updates, and a random 30% with them.

| Measured first | |
|---|---|
| A gateway's link, with all 8 sending | 548 to 891 MB/s, mean 713. I had expected 100 |
| Two rounds of echoes from 14 servers, 750 a second from each gateway | p50 16 to 28 ms and p99 53 to 69; on one gateway 80 and 243 |
| Disk writes | 0.9 to 4.2 GB/s |
| One core's time for a fixed job | 1.15 to 2.21 s |

Traffic passes through tunnels on the machines' own cores, which is most of "other CPU". Steal time reached 40% on a gateway and 67% on a server.

## The table

| Job | Took | Limit | How the limit is counted |
|---|--:|--:|---|
| Import | 282 s | 96 s for this code's work; 56 s for its bytes; 12 s for the least work | 6,119 CPU-seconds on 64 gateway cores; 318 GB over 8 links; [150 µs a text](archive-baseline.md) |
| 6,000 searches a second | p50 13 ms, p99 48 | 4 ms | two round trips of 2 ms. The echoes above are slower than the searches, which share their calls: 9 for each, against 28 |
| The same with 2,000 text updates a second, first 25 s | **53% failed**; updates p50 117 ms, p99 1,761 | the same | |
| The next 25 s | **8% failed**; p50 54 ms; updates p50 70 ms, p99 167 | the same | |
| 12,000 and 24,000 a second with those updates | 41% and 60% failed; at 24,000, so did 14% of the updates | about 30,000 a second | 1.9 ms of CPU on 64 gateway cores |

| Phase | Half done, s | 90% | Last | Computing | Other CPU | Steal | I/O wait | Idle | Link | Disk | Last machine: work, CPU for its work, steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Import: gateways receive and analyze | 45 | 53 | 59 | 56% | 5% | 2% | 0% | 38% | 11% | 3% | gateway 5: 1.00, 1.25, 0% |
| Import: gateways build and upload | 236 | 279 | 281 | 35% | 6% | 2% | 0% | 57% | 29% | 2% | gateway 5: 1.00, 1.04, 0% |
| Import: servers store | 236 | 281 | 282 | 9% | 10% | 4% | 1% | 77% | 9% | 4% | server 4: 1.00, 1.00, 4% |
| 6,000 searches: gateways |  |  |  | 18% | 12% | 11% | 1% | 58% | 6% | 15% |  |
| 6,000 searches: servers |  |  |  | 4% | 8% | 3% | 0% | 85% | 1% | 0% |  |
| With updates, first 25 s: gateways |  |  |  | 19% | 13% | 16% | 1% | 51% | 5% | 15% |  |
| With updates, first 25 s: servers |  |  |  | 16% | 11% | 11% | 5% | 58% | 2% | 29% |  |
| With updates, next 25 s: gateways |  |  |  | 26% | 15% | 10% | 1% | 47% | 8% | 11% |  |
| With updates, next 25 s: servers |  |  |  | 20% | 14% | 6% | 5% | 55% | 2% | 31% |  |

`experiments/full-size/README.md` defines the columns. A failed search is nearly always a 429, and counts as the timeout of 10 s, which is then the p99.

## What the machines waited for

**Searches beside updates wait for other gateways' updates.** Half of the gateways' cores were idle while searches were refused. In the first 25 s the four gateways with the most
steal time sent 11 to 27 searches a second to servers, and the other four 285 to 639. Two of them still sent about one a second in the next step, while making over 11,000 calls a second.
A gateway that refuses quickly also attracts requests, because the generator picks the one with the fewest in flight.

The cause is from reading the code, and no fix has confirmed it. An update above 160 KiB divided by the number of servers, here 4 KB, goes into an erasure-coded object. That is most texts.
Every other gateway reads each such update back by itself, 32 at a time and in order, and searches wait for that. At about 1,000 a second it keeps up only while a read
takes less than 32 ms, a read that spans fragments waits for the slowest, and a gateway that falls behind has a longer batch next time. With 5 servers the threshold is 32 KB, which is why one machine never showed it.
Reading each object once, for all its updates and all objects at once, would remove the bound.

The updates also cost the servers 830 to 900 MB/s of disk writes, in the log and in small fragments, for 7 MB/s of text, and raised their CPU from 6 cores to 23.
Seals grew to 13 to 22 s and merges to 39 s, each on one gateway, and 32,000 updates were unsealed at the worst time.

**An import waits for itself.** Nothing is built during the 45 s of receiving, and nothing is received afterwards. Then a gateway has at most three parts in flight, and spent
22 to 70 s with under one busy core while it only uploaded. The servers were three quarters idle. They stored 130 KB a text, and spent 716 µs on each, mostly in the kernel.

**The last ones.** All gateways had the same work within 1%. Four finished in 206 to 238 s, two in 260 and two in 282.

| Last | Why |
|---|---|
| The gateway that was last in both phases | A slower machine: the slowest in the fixed job, with 1.25 times the median CPU time for receiving. It also spent 64 s only uploading, at 151 MB/s |
| The other gateway at 282 s | Waiting for a slow server. A segment's three replicas are written at the pace of the slowest, and one with 60% steal time took 70 MB/s. That one upload was the last 35 s |
| Servers | They wait for the gateways. 39 hold the segments in 13 groups of three, and the fortieth holds none |

So both of my expectations were wrong: the links were 29% used in the import, and gateways computed 18 to 26% of the time in the searches. Both jobs mostly wait, so coordination
comes first: batch the reads of updates, overlap receiving, building and uploading, and finish a segment on its two faster replicas. After that the bytes decide:
a search takes 12 KB for each million texts, and a gateway 3.3 GiB at 5 million.
