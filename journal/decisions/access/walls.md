# Walls and exclusions

## Problem

In 0.1.0 each denied keyword cost one cross-tag for each candidate, in every search, and a rule had at most 32 keywords.

## Design

A run never changes, so a verified posting list stays exact for the run's life. The gateway scans a denied keyword's
list once for each run, and only if a search has candidates there. All users share the entry. Above 16 keywords the union is cached too, under the
sum of the digests. Caching every union was rejected on paper: 6,000 users with 5 walls each would hold about 300 MB of copies.

An exclusion is not known to recur, and scanning it reveals its length. So it is probed while candidates times open
terms stay within 4,096 in a run, and otherwise read as a list if that is at most 64 times longer than the candidates. An s-term with only
exclusions beside it is scanned without pair tokens: nearly all of its list would survive, and a whole list can be cached.

Sets are sorted ordinals, or a bitmap from one document in 128. Roaring bitmaps were not tried, because a typical search has
a few ordinals in each run, and each would allocate a container.

## Result

The count and 100 IDs of a keyword in 65,000 of 160,000 documents, 5 servers, one search at a time on a shared machine.
CPU time of the whole cluster, one run:

| | 0.1.0, ms | Cached lists, ms | Latency of the first search, ms |
|---|--:|--:|--:|
| No rule | 0.99 | 0.54 | 6.3 |
| One exclusion | 6.9 | 0.53 | 2.1 |
| 5 denied labels | 17.5 | 0.62 | 2.1 |
| 32 | 85 | 0.60 | 6.9 |
| 1,000 | refused | 0.91 | 12.5 |

The rows ran in order, so the keyword's own list was cached after the first. The labels are still digested in every search.

## What went wrong

- The first version took 9 to 10 ms for every row, against 0.6 ms now. A barrier counts on the witnesses in the replies to scans. With every
  list cached no scan was sent, so the barrier waited for its retry timer. Such a server now gets an empty request.
- A repeated search had an empty trace. A traced search now bypasses the cache.
