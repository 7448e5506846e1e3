# Searches on partitioned gateways

**Problem.** A gateway that holds only some indexes must give the answer of one that holds all, for every form of search, on one snapshot.

## The shape

A part is a `CatalogView` with a subset of the runs, so the stages run on it unchanged, on the coordinator and on owners. A filter of runs in every stage would have
touched each loop, and one forgotten loop would have counted a run twice. The `Collector` trait went: merging needs no `Ranking`, but the trait tied the two together.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Identity of a hidden set | A random ID for each version, and toggled ordinals from an acknowledged one | An additive checksum would share versions among coordinators, but an insider who picks the deletions could make an unkeyed one collide. One bitmap for each coordinator cannot serve a call that another has overtaken |
| BM25 statistics | Owners return sums for each bit count, only when the sample leaves the local runs | A sample that all gateways hold: a caller who sees one client needs texts from every shard |
| Steps of a phrase | Each part stops when its own page is full | Steps from the coordinator cost a call and repeated lookups for each |
| When to hedge | Silence: no reply and no ping. A small search also after 1 s, and [later much sooner](slow-owners.md) | A latency threshold doubles the load when all owners are slow, and fits no large search |
| Overlap with the barrier | A prefetch that the later call does not depend on | A `Finish` that needs its `Begin`: every hedge and restart would be a special case. Scattering on the cached snapshot: with 2,000 updates a second, nearly every batch would repeat |

## Cost

`experiments/partitioning/measure_partitioning.py` with `switches.patch` at `f2c18ee3`, before the prefetch. 40 servers, 8 gateways and the generator shared a quiet 32-core EPYC. 200,000 archive texts in 64 segments,
6,000 searches a second for 4 s, three alternated runs, every answer checked and none wrong. A search asks 3 owners. CPU is in ms for each search.

| Search | Gateways | Gateway CPU | Server CPU | p50, ms | p99, ms | Peer calls | Peer KB |
|---|---|---|---|---|---|--:|--:|
| Plain | hold all | 1.32, 1.32, 1.23 | 0.92, 0.80, 0.83 | 5.3, 9.8, 5.1 | 11, 299, 11 | | |
| | divide | 2.24, 2.19, 2.04 | 1.15, 1.12, 1.08 | 11.1, 10.8, 9.5 | 33, 31, 24 | 1.2 | 5.5 |
| | divide, twice the spacing | 1.74, 1.44, 1.49 | 0.92, 0.79, 0.79 | 13.9, 13.2, 13.1 | 29, 24, 23 | 0.8 | 4.3 |
| | divide, no wait for the barrier | 2.01, 2.08, 2.12 | 1.00, 1.09, 1.10 | 17.8, 9.2, 9.2 | 40, 23, 29 | 1.2 | 5.5 |
| | hold all, terms looked up first | 1.38, 1.31, 1.14 | 0.95, 0.92, 0.82 | 5.4, 5.3, 4.8 | 12, 11, 10 | | |
| Ranked | hold all | 1.82, 1.60, 1.45 | 1.02, 0.91, 0.80 | 6.9, 6.0, 5.9 | 22, 13, 13 | | |
| | divide | 2.44, 2.43, 2.43 | 1.04, 1.04, 1.04 | 16.6, 14.0, 12.5 | 53, 48, 36 | 1.4 | 6.6 |

Calls and bytes are medians. In the third run, all messages between gateways came to 3.2 KB more for a plain search, but the generator's own count of bytes did not. The cause was not examined.
The virtual CPUs waited 30 s for the host in the first partitioned run, and 39 s in the second unpartitioned one.

- **Messages are the cost, not parts.** Barriers and parts have a queue each, so a gateway sent 17 calls for a search instead of 12. Twice the spacing removes that, for 2.4 ms of the median. It is the default.
- **The barrier: a wrong guess.** On one machine, skipping it gained at most 1.6 ms, so overlapping it seemed not worth a second call. On separate machines with round trips of 2 ms or more
  (`e9a5a675`, 10 million texts, one run), p50 was 41 ms against 21, and 71 to 79 against 29 beside 2,000 updates a second. That led to the prefetch.
- **Resolving terms once.** In a profile at 64 segments, lookups of terms took about 18% of a gateway's time. In the hash tables, nearly all samples were at the two loads that miss the cache,
  so skipping repeated lookups would gain little. Looking all terms up first, so that the misses overlap, gained nothing above the noise, and was not kept.

## The prefetch

`22758a5e` with the prefetch switched off and on, alternated three times on a busy machine with 5 servers. A sleep of 25 ms stood for the network in each barrier, round and call.
2,000 searches a second, a quarter ranked, none wrong.

| | p50, ms | p99, ms | Gateway CPU, ms | Peer calls | Peer KB |
|---|---|---|---|--:|--:|
| Without | 108, 110, 109 | 166, 195, 192 | 1.82, 2.03, 1.88 | 2.7 | 10.4 |
| With | 80, 82, 80 | 109, 113, 108 | 1.83, 2.15, 1.56 | 5.5 | 18.7 |
| Unpartitioned, one run | 32 | 56 | 0.91 | | |

It saves one of four delays, and doubles the calls. Three remain against one, probably because some search in the batch of some part nearly always needs the second round. That was not examined.
Its first version also sent queries to a revoked gateway while the coordinator was cut off from the log, so it now needs a barrier that passed within 1 s.

## Tests

Ten mutations of the code, such as dropping the walls, the sums, the hedge or the runs without an owner, each made a test fail or hang. They also showed a weakness:
with runs of 50 documents, bitmaps were smaller than differences, so the test of constant counts passed although the owner ignored differences. The tests now have larger runs; the mutations were not repeated on them.

## Two leaks that the first design had

| Leak | Now | Rejected, by reasoning |
|---|---|---|
| A prefetch could send queries to a gateway for 1 s after its revocation | The revocation returns only after that second, as one waits out a lease | Encrypting the prefetch under a key that follows the barrier would prevent its rounds |
| With a hold on a label, the first update of a foreign document started a search on the servers | Owners first return what their resident indexes leave possible, once for each run. Servers are asked only about a document in that set, as without partitions | Asking the owners in each update would add a round trip and the formula of all holds to each |
