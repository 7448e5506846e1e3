# A restarting gateway briefly judged that its indexes do not fit

**How it showed.** With 50 million labelled documents, 5.9 GB of indexes and a limit of 8.6 GB, every restarting gateway estimated 22.8 GB
for about 0.5 s, and so decided to divide the indexes.

**Cause.** The estimate applied the bytes per pair of the loaded segments to all. A tiny segment loads first, and has many bytes per pair.

**Fix.** `IndexSize` bounds each unloaded index by the next smaller and the next larger loaded one: a larger segment has at least as many bytes,
and at most as many per pair. A gateway changes its decision only if both bounds are on one side of the limit. The status reports the lower bound.

| Rejected, by reasoning | Why |
|---|---|
| Wait for a share of the pairs, or for a segment of each size | Runs load in the catalog's order, so a gateway could load nearly all of a collection that does not fit |
| Wait for one of the largest segments | Small segments that are loaded by then still dominate the mean |
| Extrapolate from the first shard, by depth | After the first leaf has split, only small runs represent the other leaves |

**Limit.** The bounds assume similar documents. A small segment with more bytes than each large one still raises the lower bound until a large one is loaded.

**Test.** `fit_of_the_indexes_is_not_misjudged_while_they_load`. The run with 50 million documents was not repeated.
