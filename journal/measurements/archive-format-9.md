# One million archive texts with segment format 9

Commit `22259511`, a release build with thin LTO, on a fresh 32-core AMD EPYC virtual machine with 128 GiB. One server, one gateway and the generator shared it.

```sh
scripts/benchmark_archive.py --documents 1000000 --duration 10 --seed SEED --steps searches ranked faceted updates
```

**Only this commit ran.** The figures of `d5e956bc` and OpenSearch are from [earlier runs](archive-baseline.md) on other machines, with seed 1 and steps of 15 s. So no ratio to them is from alternated runs,
and OpenSearch differed by up to 19% between its two machines. An independent generator gave OpenSearch 2.5 to 3.2 ms a search and 1,140 to 1,730 texts per CPU-second, against which the gains are smaller.

A pair of CPU times is gateway + server.

| Seed | 7301 | 7302 | 7303 |
|---|---|---|---|
| The virtual CPUs waited for the host, s | 4.2 | 2.0 | 1.2 |
| Import into 4 segments, with no merge after it, s | 78.7 | 63.5 | 63.4 |
| CPU µs a text; texts per CPU-second | 660 + 64; 1,381 | 573 + 41; 1,630 | 557 + 38; 1,681 |
| Stored bytes a text; of which the index | 19,112; 13,415 | 19,204; 13,507 | 19,208; 13,507 |
| Gateway memory, bytes a text, above 83 MiB when empty | 866 | 876 | 876 |
| MiB after a restart, least to most | 909 to 1,736 | 918 to 1,751 | 918 to 1,685 |
| MiB in the import, at most | 20,997 | 20,366 | 20,658 |

| Step | Seed | Searches a second | CPU ms | Bytes | Calls | On the server | Search p50 / p99, ms | Update p50 / p99 | Checked |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `searches` | 7301 | 2,959 | 0.442 + 0.172 | 3,491 | 1.6 | 62.4% | 1.5 / 3.3 | | 35,666 |
| | 7302 | 3,002 | 0.433 + 0.177 | 3,607 | 1.6 | 59.9% | 1.4 / 3.1 | | 35,968 |
| | 7303 | 3,002 | 0.442 + 0.169 | 3,824 | 1.6 | 58.4% | 1.5 / 3.5 | | 36,017 |
| `ranked` | 7301 | 3,001 | 0.596 + 0.060 | 3,455 | 1.3 | 62.5% | 2.0 / 5.1 | | 36,181 |
| | 7302 | 3,003 | 0.600 + 0.060 | 3,433 | 1.3 | 59.3% | 2.0 / 4.8 | | 36,009 |
| | 7303 | 3,025 | 0.578 + 0.061 | 3,904 | 1.3 | 58.9% | 2.0 / 4.9 | | 36,295 |
| `faceted` | 7301 | 3,001 | 0.670 + 0.120 | 3,456 | 1.3 | 62.5% | 2.3 / 5.8 | | 36,181 |
| | 7302 | 3,002 | 0.686 + 0.109 | 3,434 | 1.3 | 59.3% | 2.2 / 5.8 | | 36,009 |
| | 7303 | 3,025 | 0.627 + 0.107 | 3,919 | 1.4 | 58.9% | 1.9 / 5.1 | | 36,295 |
| `updates` | 7301 | 2,994 | 0.641 + 0.131 | 10,204 | 1.8 | 62.5% | 1.9 / 5.1 | 6.9 / 12.4 | 36,138 |
| | 7302 | 3,015 | 0.646 + 0.130 | 10,191 | 1.7 | 60.3% | 2.0 / 4.7 | 7.0 / 12.1 | 36,160 |
| | 7303 | 3,001 | 0.610 + 0.123 | 10,211 | 1.8 | 58.7% | 1.7 / 4.1 | 6.6 / 11.3 | 36,000 |

No request failed, and no answer was wrong.

- **The server's CPU time depends on the order of the steps.** `ranked` and `faceted` send it the same bytes, yet it took 0.06 and 0.11 ms, and 0.17 in the first step after the restart. The cause was not examined;
  background work after a start would explain it. So compare the gateway's time: ranking adds about 0.15 ms to a plain search, and three facets 0.05 to 0.09 more.
- The import's peak memory doubled from 10.2 GiB, because it builds as many segments at once as the budget holds. A gateway of 32 GiB was not measured here.
- Ten seconds of updates include few merges, so the step shows neither their cost nor that they keep up.
- The first import was the slowest, and the first on that machine.

## Hits and facets

One run each, before the runs above. `measure_hits.py` on the CUAD contracts and 5 servers, with 15 repeats of each query:

```text
short: median ms by query 6.7 5.7 6.1 7.1 8.2 6.1, maximum 17.6, CPU 25.7 ms
docx: median ms by query 9.0 7.9 8.8 11.5 12.2 6.8, maximum 19.8, CPU 25.9 ms
long: median ms by query 29.3 25.6 32.3 27.9 35.7 31.0, maximum 66.3, CPU 179.7 ms
scan: median ms by query 4.6, maximum 9.9, CPU 10.0 ms
```

A page of 20 short hits costs 40 times the CPU time of a ranked search above, and as much as one of texts that are eight times as long. It was not profiled.

`measure_facets.py` on 100,000 texts and one server, with 2,000 searches for each figure:

```text
from 1 matches: 890 µs, with facets 850 µs
from 10 matches: 810 µs, with facets 825 µs
from 100 matches: 880 µs, with facets 1285 µs
from 1000 matches: 890 µs, with facets 1030 µs
from 10000 matches: 930 µs, with facets 1425 µs
from 100000 matches: 780 µs, with facets 1655 µs
```

The third line is out of order, so single figures may be off by a third. The last is the query `*`.

## After the work on fixed costs

`981d2855` and `985dbd90`, alternated three times on an idle machine: `scripts/benchmark_archive.py --documents 1000000 --duration 10 --seed 8401 --steps searches updates`. No error and no wrong answer.

| | `981d2855` | `985dbd90` |
|---|---|---|
| CPU ms a search, with updates | 0.767, 0.769, 0.761 | 0.570, 0.592, 0.542 |
| p50 / p99, ms | 1.8 / 4.4, 1.9 / 4.6, 1.8 / 4.6 | 2.4 / 6.4, 2.4 / 7.0, 2.4 / 5.8 |
| Without updates: CPU ms | 0.575, 0.592, 0.602 | 0.409, 0.437, 0.420 |
| p99 | 2.6, 3.2, 3.1 | 3.7, 4.4, 4.1 |
| Import, s | 77, 64, 67 | 68, 75, 77 |
| Stored bytes a text | 19,068, 19,200, 19,334 | 21,859, 21,727, 21,901 |

A quarter less CPU time has cost about 2 ms at p99, which is now above its target. Fewer threads and the wait for a batch are the likely causes; they were not separated at this size.
The import is no faster on one machine with 32 cores. The larger index is the price of one size for each text list.
