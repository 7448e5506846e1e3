# Filter columns in place of pair lists

## Problem

At 50,000,000 documents a `day` search of `fab3d6f` moved 158 to 179 KB between gateways and servers (kernel socket counters, updates included), and our
estimator recovered 67% to 73% of the searched keywords. Both came from a probe for each candidate and from exact pair lists of common keywords.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| The column of an x-term | (a) one AES call for each pair of keywords of each document; (b) one signature for each document, transposed for each list; (c) a table of 4,096 classes for each list, from AES in counter mode | (c). By arithmetic, (a) is 1.8 billion blocks for a full segment. (b) is the cheapest, but a column's density would then fingerprint its x-term across all s-terms. (c) is a true PRF of the s-term and the class for 512 blocks a list. Only (c) was built |
| Collisions | fresh in each segment; the same in all | The same, rotated in each segment. Fresh noise averages out over 64 segments and leaves the exact co-occurrence |
| Padding | none; powers of two; a secret factor from 1 to 2 for each keyword | The factor. It costs 44% more positions, like powers of two, but no keyword sits at a boundary where many segments pin its frequency. The variance of the lengths still narrows it, by my estimate to about 14% at 64 segments |
| Padding postings | out-of-range ordinals; other real documents with a flag | Real documents, drawn by pair, so that their columns and probe addresses look like those of members |
| Postings for each tag | two; one | One. A survivor then costs 3 bytes instead of 6, the code for units went, and the file grew by about 2.5 bytes a pair |
| Where resident lists live | the run's table; the segment | The segment. They are recomputable, and a rebuild with another resident count stays consistent with its own columns |

**Not built: no probes at all.** Scanning every non-resident term, each filtered by the others' columns, is exact, needs one round and no cross-tags. By arithmetic it moves
about 19 KB a search. It shows servers the token of every non-resident x-term, which the invariant of one s-term forbids, and at a resident count of 0 it moves megabytes.
The measurement below suggests that linking x-terms to tokens costs about as much recovery as the probes do.

## Results

Two segments of 781,250 documents in one process, scaled to 64: 14.3 KB a `day` search. 15% of the searches need no server, 45% one round and 40% two. A file has 50.9 bytes a pair.
On the cluster, with all framing and 800 updates a second: 15.0 to 16.4 KB.

## Wrong guesses

- I sized the columns by the mean document. Lists favor long documents, so a test with uneven lengths passed too many postings. The median pair's document sizes them now.
- With a resident count of 0, the byte budget left 32 columns for documents of 130 keywords. Every posting survived and was probed, and recovery was about 90%, worse than before. The budget now grows with the lists that a smaller count adds.
- The explanation of an empty result scanned each term by itself, which tied an x-term's probes to its token. On the tuning seed recovery was 26% with those scans and 19% without; without the overlaps of probe addresses too, 13%.
  The resident index now names one document of each keyword, for 5 more bytes than the count sketch that it replaced, so only absent terms are scanned.
- A first test claimed that one document never changes a file's sizes. It does at a padding step. Unlike format 6, the sizes depend on the keywords' distribution, and the leakage function says so.
