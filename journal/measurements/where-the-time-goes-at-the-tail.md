# Where the time goes at the tail

**The questions, written before the first load.** One machine has neither the round trips nor the cores of 40 servers and 8 divided gateways.

1. In which stage do the typical search and the slowest 1% of `c8abd800` wait, at 6,000 searches and 2,000 updates a second?
2. What refuses searches above 13,000 a second while a third of the gateways' cores is idle?

I expect the median to be three round trips, the tail to come from seals, and the refusals from the permits of large searches.

## The first run: `c8abd800`

40 servers (4 cores), 8 gateways (8 cores, 32 GiB) and 6 generators, virtual and on busy hosts, with traffic through tunnels. 6,000,000 `archive` texts in 17 to 24 segments, divided by `indexer.partition_threshold_bytes`.
A quarter of the searches were ranked, with facets. Each step ran once, for 8 s, or 25 s with updates. All 71,939 sampled answers were right.

**The limit.** One echo took 2.0 to 2.6 ms. Two rounds of echoes from 14 servers had a median of 15 to 18 ms and a p99 of 62 to 69 on seven gateways. On the eighth, whose host took 3 of its 8 cores, they had 63 and 170.
A search's latency also has the generator's round trip. The gateways' cores, less steal and tunnels, allow 35,000 searches a second at 1.4 ms each, by calculation.

| Searches a second | p50 / p99, ms | Gateway CPU, ms | Gateways: computing | Other CPU | Steal | Idle | Link | Servers: idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 6,000 | 34 / 75 | 2.47 | 23% | 14% | 16% | 45% | 3% | 85% |
| with 2,000 updates | 42 / 210 | 3.36 | 32% | 13% | 16% | 37% | 7% | 74% |
| and the import's merges | 58 / 128 | 4.69 | | | | | | |
| 24,000 | 77 / 255 | 1.38 | 51% | 14% | 9% | 25% | 7% | 87% |
| 36,000 | 22,000 answered | 1.62 | 57% | 14% | 9% | 19% | 8% | 87% |
| 60,000 | 19,400 answered | 1.59 | | | | | | |

The stages are from the log of slow searches with a threshold of 0, with updates. They are means in ms, and overlap.

| Searches | In the gateway | Its batches: barrier and local part | Of that, the barrier | The rounds | Then owners: small searches | Large ones |
|---|--:|--:|--:|--:|--:|--:|
| Seven gateways: the middle fifth | 37 | 21 | 7 | 12 | 14 | 4 |
| their slowest 3% | 138 | 55 | 24 | 36 | 41 | 47 |
| The eighth: the middle fifth | 118 | 88 | 45 | 65 | 26 | 6 |
| its slowest 3% | 453 | 407 | 235 | 270 | 38 | 22 |

- **The tail is the slowest machine, and not the seals,** as I had expected. It delays its own searches, and as an owner half of all others.
- **The slowest owner also sets the capacity.** It used 3.4 cores and the others up to 5.2. No search waited for a permit, so that guess was wrong too. The limit here was 24,000 a second, not 13,000.
- **The profile is flat.** Intersections take 15% of a gateway's time, pages, ranking and facets 16%, system calls 9%, and no function more than 4% by itself.

## The second run

**The questions, written before it.** They need the same size, since seals, merges and repairs take seconds only there.

1. What does [each change to the search path](../decisions/search/independent-parts.md) gain by itself, and all together beside `c8abd800` on the same machines and data?
2. Does `c8abd800` upgrade one process at a time under this load, and then merge every segment, without a failed request?
3. Does any request fail, and what is the p99, with one slow server or gateway, beside `verify`, a refill and a rotation? How long do searches stop when a whole group of servers is lost?
