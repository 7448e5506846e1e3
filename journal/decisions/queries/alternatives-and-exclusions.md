# Alternatives, exclusions and pages

## Problem

The benchmark has only conjunctions. Timing 21 other query shapes on its 1,000,000 documents found three defects:

1. `term0 year:2010..2020` took 265 ms. The term has fewer postings than the eleven years together, so it was scanned. But only the rarer keyword of a
   pair has the pair list, so 408,000 candidates each needed eleven cross-tags.
2. A page of `term0` with 60 exclusions built all its cross-tags at once, and raised the gateway's peak memory by 555 MiB. That grows with the documents, so
   one such search would exhaust a gateway at full scale. An API key's `deny` keywords are exclusions.
3. The cost estimate charged each candidate 100 ns. It put a search of 12 ms, with 60 exclusions, into a batch of small searches. It also gave a page of 100 IDs
   among 10,000 matches its own connections, where two thirds of its CPU time went to the operating system.

## Changes

One search at a time with `limit` 100, for 1 s each, on a busy machine whose speed varies by a third. Latency is the median, and CPU time is the cluster's mean.

| Change | Search | Latency, ms | CPU, ms |
|---|---|---|---|
| Scan the group of the rarest keywords (measured with the rejected cost model, which chose the same) | `term0 year:2010..2020` | 265 to 4.5 | 753 to 10 |
| | `term50 year:2010..2020` | 27 to 2.0 | 59 to 2.9 |
| | `client:0 year:2010..2020` | 19 to 1.6 | 42 to 2.1 |
| Filter in chunks | `term0` with 60 exclusions; peak memory rose by 96 MiB | 650 to 396 | 2,726 to 1,643 |
| | `term0 -client:100` | 15.6 to 11.5 | 31 to 36 |
| Estimate the IDs of a page, not of all matches | `term500` | 1.33 to 0.90 | 1.95 to 1.13 |
| | `common`, 8 at once, by alternating turns | | 0.77 to 0.65, at a rate 4% lower |
| Select a page's window with vector comparisons | `term0`, in the profile | | 1.15 to 0.30 of about 6 |
| Remove duplicates without a branch | `term0\|term1`, in the profile | | 3.8 to 2.1 of about 17 |

## Rejected

- **Scan the group with the lowest estimated cost.** I built this first. A model review found that it buys speed with leakage: servers see the choice, and it
  depends on the x-terms' counts in the whole segment. The rule that replaced it only compares counts, as each conjunction of the query would by itself.
  It may scan several tiny lists where one would be cheaper.
- **Scan the group whose commonest keyword is rarest.** Thirty keywords of 900 documents would then be scanned
  instead of one of 1,000 with thirty very rare ones, for 27 times as many cross-tags.
- **Fetch the list of a rare excluded keyword, and subtract it.** `term0 -client:100` would cost about as much as `term0`, a third of its time. But servers
  would learn the excluded keyword's count outside the scanned documents. The same holds for a rare alternative beside a common one, so
  `term3 term0|term1000` still takes 17 ms.
- **Chunks of 8,192 candidates for the filter**, as for IDs. `term3 term0|term1000` took 121 ms of CPU against 75 with 65,536 cross-tags a chunk.
- **Purging free memory every 8 s.** Page faults were 9% of the gateway's samples under `common`, but the change gained 2 to 3%, and an import's peak grew by 0.8 to 1.4 GiB.

## Full scale

With 50,000,000 documents on 40 servers, the CLI counted `term0 year:2010..2020` in 0.21 s, `term0` in 0.3 s, and `term0` with three exclusions in 1.1 to 1.2 s.

On that cluster, `peak` at 30,000 searches a second had a p99 of 131, 117 and 73 ms in three runs of 30 s, against 39 to 60 ms on earlier clusters. It fell steadily
during the third, with no change on our side, and one gateway's host had taken more than twice as much CPU time as any other's. But the new estimate also
puts more pages into shared batches. So a second set of gateways, which charged a page for all its matches as before, alternated with the first.

| p99 of the worst generator, 12 s each, ms | | | |
|---|--:|--:|--:|
| All matches | 61 | 58 | 59 |
| **The page's IDs** | 87 | 57 | 63 |

That explains little of the 131 ms, but does not exclude a cost at this scale. The limit on a batched search's cost grows with the number of servers, and a lower one for pages was not tried.
