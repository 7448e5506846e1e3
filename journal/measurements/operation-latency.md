# Latency of single operations

## Problem

The load generator covers only the main mix. `sealdex bench operations` runs each other operation over
three interfaces, so that a gap between them, or between similar operations, points at one layer.

## First measurement

1,000,000 documents, 5 servers and 1 gateway on a shared 32-core AMD EPYC at a load average of about
45, before any tuning of these paths. Medians in milliseconds, of 3 to 200 samples; 10,182 results
were checked and none was wrong.

| Operation | HTTP | CLI | Rust API |
|---|--:|--:|--:|
| `firm` search | 0.90 | 10.2 | 0.54 |
| `common` search | 1.85 | 10.9 | 1.54 |
| first 100 IDs, 1 of a document's terms | 1.53 | 11.7 | 1.22 |
| 2 terms | 1.01 | 12.3 | 0.80 |
| 4 terms | 0.85 | 11.2 | 0.38 |
| 8 terms | 0.87 | 12.1 | 0.59 |
| 12 terms | 1.09 | 11.7 | 0.63 |
| first 100 IDs of the commonest term | 5.92 | 19.3 | 5.47 |
| every ID of the commonest term, parsed | 88 | 139 | 46 |
| the 12 commonest terms together | 1.09 | 9.8 | 0.62 |
| empty result, 3 common keywords | 0.67 | 13.1 | 0.33 |
| empty result, unknown keyword | 0.48 | 9.5 | 0.21 |
| keyword being written | 0.70 | 8.6 | 0.49 |
| keyword with 99% of 100,000 documents just deleted | 2.46 | 11.2 | 1.90 |
| put, 60 keywords | 2.70 | 16.9 | 2.22 |
| put, 10,000 keywords | 19.1 | 1,065 | 8.4 |
| put, 100 kB file | 6.85 | 17.4 | 5.98 |
| get, 100 kB file | 1.34 | 8.8 | 1.05 |
| put, 10 MB file | 67 | 83 | 59 |
| get, 10 MB file | 36 | 57 | 14 |
| delete | 2.22 | 9.6 | 3.25 |
| put a batch of 100 | 9.8 | 52 | 9.7 |
| put a batch of 10,000 | 319 | 442 | 125 |
| delete a batch of 10,000 | 30 | 184 | 59 |
| start until the first answer (one sample) | 119 | | 145 |

## Gaps found

- `sealdex add` with 10,000 `--keyword` options took 56 times as long as the JSON put. The first guess
  was argument parsing, but that takes under 0.1 s. The cause was reqwest's multipart form, which is
  quadratic in its parts. Fixing that took the command from 1,155 to 118 ms.
- The first page of the commonest keyword took 6.6 times as long as a `firm` search.
- The CLI adds about 9 ms to everything. 100 runs of `sealdex --version` took 1.00 s, and 0.59 s with the
  allocator's huge pages off; `/bin/true` took 0.23 s.

The number of keywords in a search, deletions and concurrent writes showed no gap.

## Second pass

On 8 cores of the same machine. [Large replies](../decisions/search/large-replies.md) has the row for every ID of a term.

| Change | Measurement, ms | Before | After |
|---|---|---|---|
| Client commands start no worker threads | an empty search by the CLI, median of 60 alternating runs | 9.9 | 7.8 |
| `import` applies a file of up to 96 KiB as one batch | a batch of 1 by the CLI, two runs, with the change above | 38; 26 | 13; 11 |
| | a batch of 100 | 88; 38 | 20; 11 |
| A multipart form yields between its fields | `firm` p99 on one gateway thread beside uploads with 10,000 keywords | 17.9; 16.1; 16.5 | 3.9; 3.3; 4.3 |

- The builds of the last row also differ in unrelated changes to segments and batches.
- The gateway could log every small import by itself. It does so only with `?atomic=true`, because a retry is then safe
  only with an `Idempotency-Key`, and because the fault tests rely on small imports that build segments.
- Zeroing huge pages was 44% of the CLI's CPU time with four workers. Turning them off in the new CLI left the
  median search at 7.6 ms instead of 7.8 and cut the worst from 32 to 10, but slowed 410,000 IDs from 30 to 37 ms. Not kept.
- Relocations are 9% of the start. A binary at a fixed address would avoid them, but gateways run the same binary
  and should keep address randomization. `/bin/true` takes 2 ms here.

Still open: a batch of 10,000 takes 160 to 350 ms by HTTP, 390 to 480 ms as a CLI import and 100 to 150 ms by the Rust API.
`add` with 10,000 keywords takes 45 ms or more against 6 ms as JSON, in argument parsing and multipart headers. Both profiles are flat.
