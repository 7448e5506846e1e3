# Keyword recovery with a joint estimator, on many segments

## Problem

[The first estimator](keyword-recovery.md) recovered 30% from format 6, and a prototype that infers s-terms and x-terms jointly 47% to 51% in
simulation. Both used one segment and no empty result. The goal for format 7 was 15%, on real transcripts.

## Method

One server holds 16 imports that are never merged, so it sees what all servers would. A relay in Python for 24 servers never got the cluster started.
All 16 runs are therefore at the root shard: the plan's order of terms is more exact than in a real cluster, and no page stops early.

Tokens are linked across segments by the searches that they share, and x-terms by repeated addresses. With unique addresses over 99% of the links were right.
With [buckets](../decisions/index/cross-tag-buckets.md), a Gibbs sampler groups the probes, and about 80% of those that it groups have their group's x-term.
Belief propagation then combines lengths, frequencies, the order of terms, residency by segment, column densities and the overlaps of lists.
Seed 0 tuned the weights. Ranges are seeds 1 to 3, with 30,000 searches. In the prototype's setting it gets 50% to 53%.

| Scheme | All keywords | Not resident | Rarest of each search |
|---|--:|--:|--:|
| Format 6, one segment, no empty results | 50% to 53% | | 86% |
| Format 6, 16 segments, a tenth explained | 67% to 73% | | 92% |
| Format 7 at `e9b3428`, K = 512 | 23% to 32% | 40% to 57% | 36% to 51% |
| With buckets, at `2d1975a` | 23% to 28% | 37% to 47% | 36% to 44% |
| after 100,000 searches, seed 1 | 35% | 68% | 60% |
| **With a common set of resident keywords, at `45018f7`** | **16% to 22%** | 24% to 38% | 27% to 41% |
| after 100,000 searches, seed 1 | 27% | 50% | 54% |
| K = 0 at `e9b3428` | 50% to 59% | | 77% to 80% |
| K = 0 with buckets | 47% to 52% | | 65% to 72% |
| K = 4,096: servers see no scan | 6% to 7% | | |

**The goal is missed** where 55% of the pairs are resident: the seeds give 17.6%, 22.4% and 15.9%.

## Sources

Each row gives the estimator more of the same recordings. Guessing gets 6% to 7%.

| Evidence, K = 512 | Buckets, seeds 0 and 2 | Common resident set, seeds 1, 2 and 3 |
|---|--:|--:|
| Tokens, list lengths and frequencies | 14%, 16% | 15%, 15%, 13% |
| and column densities | 15%, 17% | 15%, 17%, 14% |
| and the number of probes, and their groups by x-term | | 16%, 16%, 13% |
| and the overlaps of lists, from common addresses | 17%, 20% | 18%, 22%, 16% |
| and residency that differs between segments | 21%, 28% | there is none |

A keyword near the last resident rank was probed in exactly the segments that scanned its list, and those segments' scans of the next term named its token too.
Either joins an x-term to its list. Segments of 1,000 documents have more such keywords than large ones.

## Countermeasures

A throwaway simulator of the format gave 21.2% where the recording gave 20.8% (seed 0), and 21.8% for 22.4% with the common set (seed 2).
The estimator got each variant's parameters, but was not retuned, so these figures are optimistic. It is also unstable: a change of its weights moved one of them by 6 points.

| Simulated change | Seeds | Recovered | Probes | Decision |
|---|---|--:|--:|---|
| Buckets four times as large | 0 | 21% for 21% | equal | Rejected |
| Decoy probes where a partly resident x-term is resident | 1, 2, 3 | 29%, 31%, 24% | +55% | Built and removed: more addresses, and the scans still differ |
| Padding factors up to 4 | 2 | 21% for 28% | | Rejected: no gain on seeds 1 and 3 |
| One resident set, from the total counts | 1, 2, 3 | 16%, 19%, 19% | equal | Built, from the counts of one segment |
| That set, and unique addresses in place of buckets | 1, 2, 3 | 19%, 23%, 16% | equal | So buckets gain about one point, near the simulator's error |
| That set, and padding factors up to 4 | 1, 2, 3 | 16%, 21%, 17% | +44% | Rejected |
| That set, factors up to 4 and buckets four times as large | 2 | 17% | +44% | Rejected |
| That set, and padding factors up to 8 | 2 | 15% | +119% | Rejected: it more than doubles the postings |

No change to probes alone reaches 15% with a margin, because lengths and frequencies give 13% to 15%.

## What the first format 7 leaked

| Seed 0, K = 512: 256 columns, without resident x-terms | All | Not resident |
|---|--:|--:|
| As recorded | 26% | 58% |
| The explanation's scans removed from the recording | 19% | 37% |
| Overlaps from repeated addresses ignored | 18% | 35% |
| Both | 13% | 22% |
| Recorded at `e9b3428`: 544 columns with resident x-terms, and no scans to explain | 23% | 38% |

With K = 0 the byte budget left 32 columns, and nearly every posting was probed. Then 94% of the linked terms were recovered, more than from format 6.
The budget now grows when K shrinks, and the explanation reads the resident index. What remained was mostly repeated addresses. Columns of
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
Heavier weights for the overlaps raised seed 0 from 21% to 22% and lowered seeds 1 to 3 by 2 to 5 points, so they were dropped.

A common bucket is only three to five times as likely for the same x-term, so buckets were expected to hide the x-term. But a search sends about 20 addresses, and their ratios multiply.

## Text

The servers search their own half in a cluster of their own, and match the two recordings of 1,000 queries of one form by frequencies, sizes and shared tokens,
addresses and blocks. The estimator's few parameters are fitted to the true matching, for both formats alike. A cell has the shares of the searches and of the distinct
queries that were identified, for seed 1. Frequencies alone give 44% and 3%.

| Form | Segments | `fab3d6f`, count | Text lists, count | `fab3d6f`, page | Text lists, page |
|---|--:|--:|--:|--:|--:|
| Two words | 16 | 93 / 77 | 44 / 3 | 90 / 69 | 45 / 3 |
| Two stop words and a word | 16 | 95 / 84 | 82 / 52 | 92 / 74 | 76 / 43 |
| Prefix | 16 | 95 / 87 | 56 / 10 | 95 / 86 | 56 / 10 |
| Proximity | 16 | 97 / 91 | 97 / 91 | 95 / 86 | **98 / 92** |
| Proximity, seed 2 | 16 | 96 / 91 | 97 / 91 | 94 / 88 | **97 / 91** |
| Two words | 1 | 85 / 59 | 44 / 3 | 82 / 49 | 44 / 3 |
| Two stop words and a word | 1 | 94 / 80 | 75 / 46 | 89 / 67 | 75 / 46 |
| Prefix | 1 | 80 / 47 | 63 / 12 | 80 / 47 | 63 / 12 |
| Proximity | 1 | 88 / 69 | **90 / 80** | 85 / 63 | **90 / 80** |
| `the w/5 WORD` | 1 | 58 / 11 | 50 / 4 | 56 / 10 | 47 / 4 |
| `WORD (the w/5 of)` | 1 | 57 / 12 | 54 / 5 | 55 / 8 | 49 / 4 |

The last two rows and seed 2 were recorded after `9c50521`, and the others at `2d1975a`. Only one segment has lists that are long enough for partial reads
and for steps. There a page of `the w/5 WORD` reads a sixth of the blocks, and reveals no more than a count.

**Proximity did not improve, and rose by up to 5 points of the searches and 17 of the distinct queries.** Both words' lists repeat across queries, so servers see the exact graph of shared words, and match
it to that of the known queries. Sizes without that graph give 55% to 60%. The earlier estimator ignored shared text blocks, and so would have missed this.
`journal/decisions/index/word-list-copies.md` has the fix.

Not measured: early stopping across shards, and the lists of distances between the commonest words. Both need a larger corpus.
