# 50 million labelled documents, before and after the upgrade

**The questions, written before the run.** The data takes about 700 GB, which one machine cannot hold, and the latency depends on round trips to 40 servers.

1. Does `day`, at 3,000 searches and 800 updates a second, keep the p99 of the fourth release on the same machines?
2. How long do searches fail while that cluster is upgraded, and what do they cost while the segments are rewritten?

The upgrade is one-way and the disks hold one copy, so the versions cannot alternate. Each runs three steps, with the network's floor measured beside them.
I expect equal latencies, 30 s of failed searches, and a rewrite of 10 minutes.

## The run

40 servers of 4 cores in four zones and 8 gateways of 8, with HTTPS. `day` had 600 users and no repeated query, through two gateways, as in the earlier figure of 54 ms. All 113,916 sampled answers were right.
Two rounds of echoes from 14 servers took 39 to 61 ms at p99 from those gateways around the release's steps, and 104 to 175 a few minutes after the new version's.

**The disks broke the upgrade's rule,** which asks for as much free space as is used: they had 4 GB beside 19. So 54 of 65 rewritten segments lacked a replica at first, and repairs ran during all later steps.

| Three steps of 20 s | p50, ms | p99 | Updates' p99 | CPU ms in gateways + servers | KB a search |
|---|---|---|---|---|--:|
| `d5e956bc` | 25; 22; 22 | 65; 81; 46 | 86; 113; 80 | 1.3 to 1.4 + 3.1 to 3.5 | 18 |
| `7af9f76f`, after the rewrite | 31; 26; 25 | 81; 63; 60 | 118; 111; 116 | 1.7 + 3.8 to 4.3 | 14 |

Neither version keeps 54 ms on these machines, and their p99 ranges overlap. The new one has a higher median and takes a quarter more CPU time, of which the repairs are an unknown part. The release imported the corpus in 338 to 686 s by gateway.

**The restart failed requests for 9.5 s,** of which the script waited 4. The rewrite took 8 minutes.

## Searches stalled during the rewrite

My guess that they would only be slower was wrong. From the first publication on, most timed out. A key rotation rewrites the same segments, so I used it to repeat that. Each row is one run, with a timeout of 10 s.

| Code | Rewrite | Failed searches | Longest stall |
|---|---|--:|---|
| `7af9f76f` | the upgrade, its first 270 s | 65% | 55 s or more, repeatedly |
| and loads that outlive their requests | a rotation, 210 s | 3.1% | 10 to 20 s |
| and paced publications | a rotation, 200 s | 5.7% | 10 to 20 s |
| and transitions of 30 s | **not run** | | |

1. **A load was cancelled with the request that had started it.** The oldest waiting search starts it, and is the first to time out. A gateway received 200 MB/s for minutes and finished nothing. Each request for the status or the metrics also ended a transition after 1 s.
2. **Merges that begin together end together,** so I made each wait for the load of the previous one. By itself that gained nothing, because a single load exceeded the transition's 5 s. It stays, since a burst of 16 runs would also exceed 30 s, by calculation.
3. **A gateway receives about 250 MB for each rewritten segment,** and keeps 80. I suspect the padding of facet names, or hedged parts, and have separated neither. Beside the uploads of merges, that takes about 10 s. So a transition now lasts up to 30 s, and servers keep a segment while it is searched.

The data was gone before the third change was built. [What remains](../bugs/open/searches-wait-for-rewritten-runs.md) is an open bug.
