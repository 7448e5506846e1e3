# Large replies and the load generator

## Problem

The 20 million IDs of the commonest keyword are 460 MB of JSON, which took 4 to 10 s over one 100 MB/s
connection. On one machine, 410,000 IDs took 21 ms by the Rust API, but 71 ms by HTTP and 120 ms by the CLI.

All runs below used 1,000,000 documents and 5 servers on 8 cores of a 32-core EPYC virtual machine
whose other cores were busy. None was at full scale.

## Compression

| `zstd -b` on 400,000 random IDs of a corpus of 50,000,000 | Ratio | Compression, MB/s | Decompression |
|---|--:|--:|--:|
| `--fast=1` | 3.0 | 389 | 1,650 |
| Level 1 (chosen) | 5.2 | 326 | 1,020 |
| Level 1 in independent frames of 256 KiB | 5.2 | 248 | 1,150 |
| Level 1 with a hash table of 256 entries | 6.2 | 339 | 1,340 |
| Level 3 | 4.3 | 153 | 780 |
| Level 1 on random UUIDs instead | 1.9 | 293 | 1,850 |

- The tiny hash table wins on this ID format, so it would be tuning for the benchmark. It is not used.
- One stream would need 1.4 s of one core for 460 MB. Independent frames cost nothing in ratio, so up to six
  are compressed at once on the runtime of large searches.
- 408,051 IDs are 2,392,395 bytes with padding instead of 9,385,211. On loopback the median was 20.7 and 22.1 ms
  with compression, and 22.1 and 21.3 ms without. UUIDs would only shrink to three quarters.

**Compression leaks.** TLS shows lengths, and a compressed length depends on every ID. Someone who can add
IDs to a result and watch the network could test guesses about the others. Each frame is therefore padded to
a multiple of a quarter of its input, which lowers the ratio from 5.2 to 3.9. We first took that for enough,
and the CLI asked for compression from any remote gateway. A review pointed out that chosen IDs can move a frame
to the edge of a step, where it still reveals one bit a search. So the CLI needs `--compress`, and the gateway
ignores a `zstd` that is not first in `Accept-Encoding`, as in a browser's default. The load generator asks for
it off loopback.

## Parsing

The gap on one machine was in the clients: `bench run`, which did not count parsing, already received the IDs in
about 20 ms. Clients joined all chunks, parsed them into a vector of 24 bytes an ID, and only then used
them. `ReplyParser` now takes plain IDs from each chunk as it arrives, and leaves all else to `serde_json`.

| Every ID of the commonest term, median of each run in ms | HTTP | CLI | Rust API |
|---|---|---|---|
| Before | 162; 196 | 332; 285 | 27; 44 |
| Incremental parsing (alternating with the row above, at a busy time) | 41; 49 | 58; 90 | 18; 24 |
| And the benchmark converts an ID's digits eight at a time (later runs) | 16; 25; 26 | 38; 39; 68 | 14; 12; 19 |

The second and third rows also include changes to the segment format. Against one cluster, 15 alternating runs of
`sealdex search term0 > /dev/null` took 74 ms (worst 209) with the old CLI and 30 ms (worst 36) with the new one.
The CLI stays behind because it starts a process, and prints nothing until the reply is complete.

The first version of the parser took 50 ms for these IDs. An incremental build had not inlined the test for escapes
across crates, so it made a call for each byte.

## The load generator

| Change | Measurement | Before | After |
|---|---|---|---|
| `real`: IDs are found by hash instead of binary search, and answers are checked after the run | p99 in ms at 10,000 a second, 400 IDs each, HTTPS; 8 gateways before and 4 after | 815; 3,228; 4,260 | 4.4; 5.0; 8.8 |
| Its own pool, opened before the first step | `firm` p99 in ms at 10,000 a second over HTTPS, all 4 gateways paused once for 100 ms | 81; 82; 475 | 80; 82; 83 |
| | the same without the pause | 2.2; 2.4; 2.4 | 2.1; 2.2; 2.4 |
| A 0.3 ms time slice for its threads | p99 of the start delay in ms, beside streams of the commonest keyword | 1.29 to 1.38 | 0.81 to 1.09 |

- The pool's gain rests on one run, in which the old generator started searches 162 ms late after the pause.
- The pool also polls a connection in its request's task. We expected that to save CPU time, and measured no difference.
- The original generator's start delay beside streams was 0.97 to 1.26 ms. So parsing a stream as it arrives, on
  threads of lower priority, made it worse at first, and the time slice mostly recovers that.
