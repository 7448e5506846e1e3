# Who holds which index

## Problem

Every gateway held every run's resident, ranking and facet index: 765 bytes a text on 12.5 million texts, so 77 GB at 100 million, against a target of 32 GiB.
The starting design had two owners for each of 4,096 hash ranges on a ring, in a stored map. [The result](../../../docs/internals/partitioning.md) is documented; this page has the choices.

## The assignment

| Option | Balance at 256 leaves on 8 gateways | Moves when one joins | Peers that a search asks | Verdict |
|---|---|---|--:|---|
| Rendezvous hashing over a member list | Calculated: the fullest has about 15% more than the mean, and 45% at 32 leaves | Its share | 7 | The fullest gateway sets the memory and the throughput. A join still needs a second list, so that it can load first |
| Equal arcs of a ring | Exact | Calculated: a quarter to a half of everything, on every gateway | 3 | Twice the memory during a move |
| A stored slot for each leaf, with random pairs | Within one slot | Its share | 7 | Landed first |
| The same in two halves | Within one slot | Its share; at most 10% more from 3 to 10 members and back | 3 | Chosen |

A stored table turned out to be the simpler one. With an owner and a target for each copy, "load, record, unload" is one rule for joins, removals, splits and changes of zone.
It has one slot for each leaf instead of 4,096 ranges, because balance matters only at the depth where the runs are. Slots are ordered by the reversed prefix, so a split appends.

**Wrong guess.** I first spread the pairs over all gateways, so that a failure would raise each survivor's load by a seventh instead of a quarter. But then every search asks every gateway, and each
of those asks the servers: 2.7, 9.9 and 18.8 calls a search on 2, 4 and 8 gateways (below). Halves need an even number. With an odd one, the smaller half would hold more than before the join (50% of 5 instead of 40%), so it has none.

The planner is a local search over single moves, with the costs in the order: over twice the mean, same zone, same half, load. In a simulation of 6 to 12 members in 0, 2, 3 and 4 zones at 16, 32 and 256 slots,
created at once and by single joins, every result was within one slot and had no slot in one zone. That needs the members sorted by zone before they are halved: otherwise a balanced assignment exists, but no single move leads to it (reasoned, not run).
A join among 80 members at 4,096 slots takes 0.85 s to plan.

## When to divide

There is no global switch. Each gateway holds everything while its own estimate fits its share, and serves its slots either way. So a collection that fits writes no setting and sends no probe,
one large gateway among small ones keeps the local path, and the way back needs no agreement. The share stays at 30% of the budget. The design's 78% assumed separate indexers, and the overflow files already use free memory through the page cache.

## Failures

Only a majority of the members removes one. The design had a gateway that is cut off report itself unready. But it cannot tell that from the death of all the others, and the CLI takes a failed `/health` for a dead gateway.
So it loads what it cannot reach, as a lone gateway always has. Reports of [served segments](served-segments.md) later replaced the rules for ending a takeover, and `/health` now fails during one.

**Found by a tester:** a probe first asked only whether a gateway answers. Two owners that reached the other gateways but no server were never replaced, and every search got 503.
A report now says whether the last read barrier failed, which counts as an outage for a prober whose own succeeded.

## Updates without an index

- Rules go to the owners with each restricted update. Caching the walled ordinals instead would take 12.5 MB at 100 million for each distinct rule.
- Container marks are needed two or three times by every update once a container exists, which would be up to 21 calls. They are one byte a document and never change, so each gateway fetches them once. Local runs use the same marks, which replaced two other mechanisms.
- **Missed at first:** the explanation of an empty search looks for a sample of each term in the resident indexes, and scans the terms that have none. With only the local runs it would have scanned more, and linked their tokens to the search. It now asks the owners.
- **Found in the run below:** a move that a later join planned differently kept its preloaded index for 120 s, so a new gateway held 74 MiB instead of 47. Such a load is now held only while it is required.

## Measurements

All ran on one machine of 32 cores under a load average above 100, with the optimized test profile, once each. Times show little, and counts and sizes are exact.

`scripts/benchmark_archive.py --documents 300000 --servers 3 --gateways 2 --more-gateways 4 8 --settings '{"memory_budget_bytes": 600000000}' --steps searches ranked faceted --rate 100 --duration 8`,
with 32 leaves and random pairs. None of 8,994 checked answers was wrong, and no search failed.

| Gateways | Tables and indexes on each, MiB | Largest resident size while searching, MiB (100 when empty) | Calls a search |
|--:|--:|--:|--:|
| 2 | 254 | 353 to 382 | 2.7 |
| 4 | 135 to 141 | 248 to 257 | 9.9 |
| 8 | 74 to 82 | 182 to 183 | 18.8 |

So tables take 51 bytes a text. With the 765 bytes of large leaves, 100 million texts in 256 leaves need 5.1 GB of tables and 71 GB of indexes:
by calculation 23 GB on each of 8 gateways, 26 GB after the loss of one, and 14 GB on each of 16. On 32 GiB, 23 GB leave room for about one full build.

150,000 texts on one server and gateways in three zones, with a budget of 300 MB, at 100 searches a second. No answer was wrong.

| Event | Failed searches | Note |
|---|--:|---|
| Import through one of 3 gateways | | They divided the indexes during it. The importer held 22 of 32, like the others |
| 5 gateways join | 0 of 4,044 | Moves took under 4 s. An old gateway went from 104 to 46 MiB held, and from 130 to 83 MiB of anonymous memory |
| One is killed and restarted, one paused for 5 s | 0 of 1,957 | The slowest took 127 ms |
| A zone of 3 is killed | 0 of 1,957 | The slowest took 82 ms |
| 3 of two zones are killed, among them both owners of 4 leaves | 1,033 of 3,038 | Searches worked again after 12.0 s |
| Those 3 rejoin under 300 updates a second | 0 of 4,602 | p99 was 2.8 s |

Under a load average of 260, p99 with updates reached 7 s. Reading the code showed that an owner waited for its own snapshot's new runs before it served a part, so one slow gateway stalled all.
It now plans on the last loaded catalog. I did not establish how much of the 7 s that caused.

`sealdex-faults run --partitioned --gateways 4 --seed 81 --faults 100 --rate 300 --clients 8 --gateway-setting indexer.resident_keyword_count=2`: 109 faults, 6 key rotations, 261,424 operations, no violation.

With halves and the later fixes: `--seed 82 --faults 70` had 79 faults, 5 rotations, 199,240 operations and no violation. On 100,000 texts, one server and 8 gateways under a load average of 140,
a search took 9.0 calls, the loss of a zone failed none of 1,549, and three gateways that rejoined under 300 updates a second gave a p99 of 111 ms.
