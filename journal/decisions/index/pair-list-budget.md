# The pair-list budget

## Problem

Without pair lists, a `firm` search of one full-size segment (781,250 documents) probes 1,284 candidates and moves 18 KB.
Over 64 segments that is 1.2 MB a search. Pair lists remove candidates on the server, but they grow with the square of the
keywords in a document, so they need a byte budget.

All figures are from `experiments/segment-kernel`. Counts and bytes repeat closely. Times are from a busy machine and vary by
25% or more, so the decision rests on the bytes. Each generated segment holds all 25 years, as a shard by ID hash does.

## The budget

`firm`, 781,250 documents, 20,000 searches. Wire bytes cover both rounds, both directions and the IDs, without framing or TLS.

| Budget | File, bytes a pair | Build, CPU ns a pair | Candidates | Wire bytes | x 64 segments (extrapolated) |
|--:|--:|--:|--:|--:|--:|
| 0 | 34.7 | 239 | 1,284 | 18,333 | 1,173 KB |
| 4 | 34.7 | 276 | 320 | 4,719 | 302 KB |
| 8 | 34.7 | 405 | 71 | 1,230 | 79 KB |
| 10 | 36.9 | 345 to 384 | 45 | 851 | 54 KB |
| **14** | 41.3 | 476 | 26 | 581 | 37 KB |
| 20 | 47.9 | 619 | 17 | 440 | 28 KB |

`firm` took 245 µs at budget 0 and 9 µs at 14. `common` took 11,500 µs and 1.3 MB at budget 0, and 34 KB at every other budget (211 µs at 14).
The first 8 bytes cost no space: the heap reserves them anyway, for the case in which every keyword is distinct.

`real`, 1,863 court opinions of about 990 words, 8,000 searches with 169 matches on average:

| Budget | File, bytes a pair | Build, CPU ns a pair | Wire bytes | µs |
|--:|--:|--:|--:|--:|
| 0 | 33.4 | 176 | 6,461 | 35 |
| 4 | 33.4 | 361 | 6,030 | 32 |
| 10 | 35.6 | 583 | 5,743 | 29 |
| **14** | 40.0 | 857 | 5,617 | 32 |
| 20 | 46.5 | 795 | 5,458 | 25 |

With long documents the budget holds the size, but buys little: 14 bytes cover only pairs whose counts multiply to 674 squared or more.
Most of the wire bytes are results.

14 is the smallest budget tried that keeps a full-size `firm` search under 40 KB. It gives up an earlier aim of 30 bytes a pair, because
bytes through the gateways are expected to run out before disks do. [Pair matrices](pair-matrices.md) later raised the default to 17,
and [long documents](kernel-loops.md) get up to 23.

## Which pairs

The rule is `s_count^a * x_count >= threshold`. I expected `a = 2` to win: a pair is queried in proportion to both counts, and its list
saves `s_count` probes. That was wrong, probably because the s-term is the rarest of several keywords, which favors short lists. At budget 10:

| `a` | 0.5 | 0.75 | **1** | 1.5 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| `firm` candidates | 55.6 | 45.0 | 45.1 | 50.7 | 56.7 | 67.2 |
| Bound on probed candidates | 7,457 | 4,331 | 3,109 | 2,145 | 1,735 | 1,404 |

`real` had 221 candidates for every `a` from 1 to 3. The plain product stayed.

Counts alone cannot predict the lists' size for correlated words. So the builder samples up to 8,192 postings, charges each for its share of its
keyword's lists, and bisects the threshold. If the lists still exceed the budget, those with the lowest products are dropped.

## Bitmaps for long lists

Lists of 8,192 postings or more use bitmaps down to a density of 1/16, where Elias-Fano is smaller. With bitmaps only above 1/4, at budget 14, `firm` moved
562 bytes instead of 585, and the server's scan of `common` took 141 µs instead of 69 to 102. Bitmaps stayed, since `common` is the slowest 1% of the peak mix.
