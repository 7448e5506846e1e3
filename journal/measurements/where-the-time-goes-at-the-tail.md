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

The machines had the same sizes as before, but were quieter: two rounds of echoes had a median of 7 to 11 ms and a p99 of 40 to 47, or 67 on one gateway. `c8abd800` imported the 6,000,000 texts in 143 to 211 s.
Unless a row says otherwise, the load was 6,000 searches and 2,000 updates a second, sent to the gateway with the fewest requests in flight. A hundredth of the answers was checked, with every search for a new update. **None was wrong.**

### The gateways' builds, alternated

The servers ran `c8abd800`. Each run had two steps of 9 s at 6,000 searches a second, and one each at 16,000 and 22,000. A cell has p50 / p99 in ms.

| Build | 6,000 | Gateway CPU, ms | 16,000 | 22,000 | Its CPU, ms |
|---|---|---|---|---|--:|
| `c8abd800` | 34 / 74, 35 / 76 | 3.1, 3.3 | 61 / 154 | 113 / 231 | 1.59 |
| `4fa7ad78` | 33 / 71, 33 / 80 | 3.7, 3.6 | 62 / 188 | 251 / 467 | 1.84 |
| `c8abd800` | 34 / 77, 34 / 67 | 3.5, 3.3 | 72 / 146 | 152 / 371 | 1.75 |
| `4fa7ad78` | 29 / 95, 33 / 89 | 4.2, 3.9 | 70 / 210 | **3% refused** | 1.93 |
| `c8abd800` | 35 / 77, 37 / 79 | 3.4, 3.4 | 72 / 171 | 156 / 387 | 1.72 |
| `4fa7ad78` | 35 / 83, 31 / 78 | 3.8, 3.5 | 67 / 205 | **2% refused** | 1.96 |
| Not alternated: `a04f049e`, before the change to seals, 200 s with changing switches | 27 / 66 | 3.4 | | | |
| Not alternated: the last build, on finalized servers, beside 4 repairs | 30 / 97, 28 / 59 | 3.5, 3.5 | 60 / 202 | 295 / 573 | 1.84 |

**`4fa7ad78` was slower than the release.** Its [seals wrote no segment](../decisions/updates/seals-without-waits.md), so every gateway indexed every text. The last build, which is `4692b160` with `0001d8fe`, omits the segment only when a seal is late.
It could not be alternated, because the cluster had been finalized. It has a lower median than the release, no clearly lower p99, and **at 22,000 a second a higher latency and 5 to 15% more CPU time,** whose cause was not found. It had 25 segments, and the release 17 at first.

Without updates, `a04f049e` answered 24,600 of 28,000 searches a second, and 24,400 of 32,000. Every gateway then computed on 3.7 to 5.1 cores, and had 1.1 to 1.6 idle; tunnels and steal took the rest.

### Upgrade, faults and background work

Each ran once. The p99 is the median and the highest of those of single seconds. For a slow gateway it is from the other gateways' logs, which sample ten searches a second.

| Step | Build | Searches: p99, ms | Updates: p99, ms | Failed |
|---|---|--:|--:|---|
| Beside the import's 8 to 16 merges, 25 s | `c8abd800` | 223 in all | 243 in all | 0 |
| 40 servers, then 8 gateways, are replaced, 195 s | to `8c8f8fc5` | 57 to 81; 141 | 118 to 171; 381 | 0 |
| After `finalize`, every segment is merged, 280 s | `8c8f8fc5` | 84 to 170; 461 | 155 to 209; 424 | 0 |
| A gateway is 400 ms late, 30 s | `8c8f8fc5` | 112 | | 0 |
| A gateway has 20 Mbit/s, 40 s | `8c8f8fc5` | 105 | | 1,342 searches and 149 updates; of the sampled searches, only its own |
| A gateway's disk has 20 operations a second, 30 s | `8c8f8fc5` | 70 | | 0 |
| A gateway is cut off from the others, 40 s | `8c8f8fc5` | 108 | | 42,829 searches in the first 30 s or so; of the sampled ones, only its own |
| A server has 20 Mbit/s, 60 s, beside up to 8 merges | last | 86 to 218; 324 | 146 to 348; 494 | 0 |
| A server's disk has 20 operations a second, 30 s | last | 93 to 201; 330 | 168 to 319; 453 | 0 |
| A server is 400 ms late, 30 s | last | 81 to 167; 184 | 164 to 201; 289 | 0 |
| `verify`, 120 of its 137 s | last | 159 to **606; 836** | 214 to 596; 922 | 0 |
| A key rotation, 460 of its 487 s | last | 78 to 207; 393 | 146 to 296; 541 | 0 |
| 19 servers are destroyed, with 12 segments; 3,000 searches and 800 updates a second | last | **all fail for 105 s,** then 275 to 616 | 261 to 640 | 217,023 searches. From 125 s on, **12,807 updates in 38 s** |
| Those return with empty disks, 125 s | last | 154 to 553; 1,999 | 249 to 350; 7,373 | 0 |

- **T21 is missed.** The slowest interim segment took 27 s to read, 10 to build and 61 to upload, beside the repairs of all other segments.
- **The updates probably failed on a full disk.** With 21 servers left, an object needs every one of them. Repairs had filled one of 24 GiB, and seals logged that too few servers had stored their objects.
- **Contents are still rewritten too often:** 5.0 times after the rotation, and 7.2 after the loss. That was not examined.
- Goodput at three times the capacity was not measured on the last build.

### Where the time goes now

| | p50 / p99, ms | Limit | Gateways: computing | Other CPU | Steal | Idle | Link | Servers: idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `c8abd800` | 34 / 77, 34 / 67 | 9 / 45 | 32% | 16% | 6% | 44% | 8% | 79% |
| The last build | 30 / 97, 28 / 59 | 9 / 45 | 34% | 16% | 6% | 43% | 7% | 77% |
| at 22,000 | 295 / 573 | | 64% | 17% | 4% | 15% | 12% | 78% |
| beside `verify` | 58 / 450, by the seconds' medians | | 42% | 18% | 7% | 32% | 14% | 69% |

| Searches, means in ms | In the gateway | Its batches | Of that, the barrier | The rounds | Then owners: small searches | Large ones |
|---|--:|--:|--:|--:|--:|--:|
| The middle fifth | 25 | 14 | 7 | 6 | 11 | 1 |
| The slowest 3% | 103 | 64 | 47 | 23 | 32 | 7 |
| The slowest 3% beside `verify` | 580 | 498 | 446 | 151 | 64 | 18 |

## What stands in the way

- **Twice the capacity.** At the limit the gateways have 15% of their cores idle, and the profile is flat. Doubling needs half the CPU time a search, and no coordination gives that. Fewer parts for each search would, at the cost of memory.
- **Half the p99.** That is 38 ms here, below the echoes' own 45. The slowest searches now wait in their own gateway's barrier, which no other owner can shorten.
- **A median of twice the floor.** A search has the generator's round trip, a wait for a batch, a barrier, and then a call to the owners. More frequent batches made it slower.
- **Twice the steady p99 beside background work.** Merges and a rotation give two to three times. Beside `verify` barriers take 450 ms, probably because the verifying gateway's link is full; the gateways were not examined one by one.
