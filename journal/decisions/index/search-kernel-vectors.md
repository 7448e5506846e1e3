# Each step of the search, and vectors in the resident kernel

## Problem

Label arrays, resident lists and columns had landed together, so their own gains were unknown. In the profile of a saturated full-size gateway, tests of resident lists had 17% and walls 12%.
`firm` cost more CPU time than in the release.

## Each step by itself

`experiments/search-steps.patch`, against `9a79c2b`, switches one step off through the environment. One server with full segments, `day` in a closed loop of 128 with 600 users, 4 s a run,
variants in turn, on a 32-core Xeon at a load average of 5 to 23. Every answer was checked.

| Without | Segments | Gateway, ms a search | Servers | KB |
|---|--:|--:|--:|--:|
| nothing | 4 | 0.116; 0.122; 0.108 | 0.011 | 1.1-1.2 |
| columns | 4 | 0.180; 0.207; 0.217 | 0.036 | 12.2-12.5 |
| resident lists (another import) | 4 | 0.438; 0.424; 0.423 | 0.154 | 51-52 |
| label arrays | 4 | 0.115; 0.118; 0.124 | 0.014 | 1.5 |
| nothing | 16 | 0.248; 0.244; 0.260; 0.245 | 0.091 | 4.3-4.4 |
| label arrays | 16 | 0.303; 0.249; 0.313; 0.290 | 0.114 | 5.3-9.3 |
| the labels' lists of documents, for walls | 16 | 0.259; 0.268; 0.271; 0.250 | 0.092 | 4.3-4.5 |
| only counting the shards after a full page | 16 | 0.253; 0.244; 0.269; 0.240 | 0.097 | 4.3-4.5 |

Without arrays, 600 users' walls still fit the cache, so that row understates them. The labels' lists gained 2 to 9% in every pair at 16 segments and nothing at 4; they cost about 1.5 MB a segment.
**Counting without keeping the matches gained nothing**, although I expected the reuse of its bitmaps to save the 5% in `memset` and `memmove`. It was removed; `0eef7de` has it.

## Vectors

The binary targets SSE2, so even counting bits was a software loop. `fearless_simd` now selects the instructions at run time, for the block test, the bitmap test, AND and the bit count.
The bitmap test loads the words of 256 ordinals before it compares any, and compacts with `compress`. `experiments/segment-kernel` with two full segments on an idle EPYC, `f686c0a` alternated with `cbddd10`:

| µs a search | Before | After |
|---|--:|--:|
| `day` | 18.4; 15.7; 15.0 | 13.1; 12.8; 14.4 |
| its searches with only resident terms | 48.7; 40.4; 39.0 | 29.3; 28.8; 32.5 |
| `firm` | 17.3; 15.0; 16.5 | 13.4; 13.2; 20.0 |
| `common` | 93; 84; 84 | 29; 28; 29 |

The last `firm` run is an outlier that I did not explain. With the labels' lists, a cluster of four full segments went from 5,981; 6,208; 6,981 `day` searches per CPU-second to 7,009; 7,694; 7,260.
Testing the cheap bitmaps before the rarer block lists was not built: at full size a bitmap is 97 KB of cold memory, and a block list at most 24 KB.

## Why `firm` stays slow

| Part of a gateway's samples, before the vectors | Share |
|---|--:|
| Resident lists, planning and cryptography | 25% |
| Operating system | 17% |
| Allocator and copies | 13% |
| tokio and clocks | 11% |
| The client's batches and pages | 8% |
| Authentication, admission, audit and metrics | 7% |
| hyper | 7% |
| Inlined library code, JSON, TLS and the rest | 12% |

I suspected the 8 request threads. On the idle Xeon they explain only a part: 8, 4 and 2 threads gave 14,200, 16,100 and 18,000 `firm` searches per CPU-second, at 68,000, 57,000 and 40,000 a second, and no difference on `day`.
Outside the kernel, the largest single item on `day` is the wall test of unsealed matches, at 3%. The release's 16,000 and the first version's 27,600 would need a hand-written HTTP path again, and no resident work.

At 3,000 searches a second on five servers nearly every search is its own batch, so its three calls and their wake-ups dominate. Waiting for larger batches would trade p99, the first goal, for CPU time.

## Failures

- Timings on the shared machine varied twofold at a load average of 60 to 90, even between two programs started together.
- Callgrind gave nothing usable: `rustix` crashes under it without its libc backend, and the slowed gateway shed most searches.
- `experiments/full-size/estimate_cost.py` predicted 21.9 KB, 7.6 calls and 3.2 ms for a search at 3,000 a second.
- The first comparison with OpenSearch printed nothing. Its adapter lacked the routes for holds and metrics that the harder `day` calls.
