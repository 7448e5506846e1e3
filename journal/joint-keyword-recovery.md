# Keyword recovery with a joint estimator, on many segments

## Problem

[The first estimator](keyword-recovery.md) recovered 30% from format 6, and a prototype that infers s-terms and x-terms jointly 47% to 51% in
simulation. Both used one segment and no empty result. The goal for format 7 was 15%, on real transcripts.

## Method

One server holds 16 imports that are never merged, so it sees what all servers would. A relay in Python for 24 servers never got the cluster started.
All 16 runs are therefore at the root shard: the plan's order of terms is more exact than in a real cluster, and no page stops early.

Tokens are linked across segments by the searches that they share, and x-terms by repeated addresses; over 99% of the links were right.
Belief propagation then combines lengths, frequencies, the order of terms, residency by segment, column densities and the overlaps of lists.
Seed 0 tuned the weights. Ranges are seeds 1 to 3, with 30,000 searches. In the prototype's setting it gets 50% to 53%.

| Scheme | All keywords | Not resident | Rarest of each search |
|---|--:|--:|--:|
| Format 6, one segment, no empty results | 50% to 53% | | 86% |
| Format 6, 16 segments, a tenth explained | 67% to 73% | | 92% |
| Format 7 at `e9b3428`, K = 512 | 23% to 32% | 40% to 57% | 36% to 51% |
| K = 0 | 50% to 55% | | 77% to 80% |
| K = 4,096: servers see no scan | 6% to 7% | | |

**The goal is missed** where 55% of the pairs are resident. With K = 0, earlier weights reached 59% and 56% on two seeds and
collapsed to 13% on the third, so the documentation gives 50% to 59%.

## What the first format 7 leaked

| Seed 0, K = 512: 256 columns, without resident x-terms | All | Not resident |
|---|--:|--:|
| As recorded | 26% | 58% |
| The explanation's scans removed from the recording | 19% | 37% |
| Overlaps from repeated addresses ignored | 18% | 35% |
| Both | 13% | 22% |
| Recorded at `e9b3428`: 544 columns with resident x-terms, and no scans to explain | 23% | 38% |

With K = 0 the byte budget left 32 columns, and nearly every posting was probed. Then 94% of the linked terms were recovered, more than from format 6.
The budget now grows when K shrinks, and the explanation reads the resident index. What remains is mostly repeated addresses. Columns of
resident x-terms also show their repeats, which probably explains why the last row exceeds the second.

## Wrong guesses

The estimator's first version got 12% from format 7, which would have met the goal. It got *more* when evidence was removed, which exposed the fault.

| Change, seed 0 | All |
|---|--:|
| The weights of format 6 | 12% |
| Discounting the pairs of one class, which repeat the same evidence | 17% |
| Undoing the padding by the order of terms (the error of a count falls from 20% to 11%), with total frequencies | 22% |
| Calibrating the overlaps, whose noise I had overestimated | 26% |

Down-weighting addresses that many lists share, correlations between filter columns, and more iterations gained nothing. A better estimator is likely to exist.

## Phrases

The servers search their own half in a cluster of their own, and match the two recordings of 1,000 two-word phrases.

| 16 segments | Searches identified | Distinct phrases |
|---|--:|--:|
| Frequencies alone | 43% to 46% | 2% to 3% |
| Format 6, with sizes | 56% to 60% | 12% to 15% |
| and shared tokens, addresses and record blocks | 87% to 89% | 73% to 75% |
| Text lists at `db8509d`, with sizes | 45% to 47% | 3% |

On one segment, format 6 gave 74% to 78%, and text lists 37% to 45%. These lists fill few blocks, so a large collection shows more of their lengths.
Proximity, prefixes and early stopping were not measured.
