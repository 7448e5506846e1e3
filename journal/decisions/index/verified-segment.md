# Verified replies and blind cross-tags

## Problem

In segment format 5 only CRCs protected postings, pair lists and cross-tags, so a server could omit matches or add documents.
It also saw which probes hit and which documents were results. Format 6 verifies every reply and hides both.

## Choices

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Cross-tag cell | 60-bit value and 60-bit MAC: four cells fill a block, so a cell is one cache miss and keeps its CRC | 64 bits each: one cell in five spans two blocks, or without CRCs a damaged disk looks like a lie |
| Cross-tag table | binary fuse, three cells | a perfect hash has one cell, but its bucket sizes show hit rates. Two blocks with 4x4 systems save a third of the misses for 16 multiplications a probe |
| Tags | a sum of AES values of 96-bit statements | one linear hash for all units: a server could move data between units without changing the sum |
| Sum of tags | modulo a prime | modulo 2^64: a statement that is repeated 2^k times loses k bits |
| Postings for each tag | 2 | 1 costs 4 bytes a pair more; 4 doubles a survivor's bytes |
| Absence | the bucket, and pages for the 2% of fingerprint collisions | a presence entry in the cross-tag table needs room for one keyword for each pair |
| Withheld pair list | rejected: the builder raises the threshold past any list that it drops | falling back to probes is correct, but lets a server buy leakage |
| Kind of matrix | by list length | by estimate, as in format 5, which revealed a range of the estimate |

## Cost

All times are from a shared 32-core EPYC at load averages of 25 to 90. Separate runs of one binary differed by up to 45%, which hid every change below.
So I linked two versions into one program, alternated them on blocks of 64 searches, and kept each block's fastest of 7 passes.
Unchanged phases then agreed within about 4%. `firm` and `common` had 400,000 documents, and `real` 1,863 opinions.

| Change | Phase | Before | After | Kept |
|---|---|--:|--:|---|
| One pad for each unit, not each position | `real`, reading the scan | 1.89 µs | 1.47 | yes |
| Four survivors extracted without a branch | `common`, server's scan | 45.0 µs | 41.5 | yes |
| Reduction by one 64-bit multiplication | `real`, writing the probe | 3.33 µs | 2.77 | yes |
| Prefetching in peeling and solving | share of a profile of both builds | 7.8% | 2.5% | yes |
| Prefetch distance 12 or 64 instead of 24 | `real`, server's probe | | 12% and 7% slower | no |
| Summing cells in a second pass | `real`, server's probe | 4.92 µs | 4.83 | no |
| Columns unmasked at a fixed size | `firm`, reading the scan | 0.80 µs | 0.81 | no |
| A shuffle without divisions | `real`, writing the probe | | no faster | no |

A probe reads three cache lines at random. The server takes 23 to 30 ns for them, which is about the limit of 20 outstanding misses at an assumed 150 to 200 ns each.
That neither the prefetch distance nor the arithmetic helps agrees with that. A `common` search pays for decoding its pair lists twice.

| | Format 5 | Format 6 |
|---|--:|--:|
| Bytes a pair: 1,000,000 documents; `real` | 42.3; 47.0 | 53.0; 55.9 |
| Peak memory of a build of 781,250 documents | 2,100 MiB | 2,580 MiB |
| Bytes of a `common` search in that segment | 25,200 | 37,700 |
| Speed relative to Tantivy, worst of three seeds: `firm`; `common`; `real` | 2.13; 17.5; 1.22 | 1.83; 17.1; 0.96 |

## Does the lying-server test detect a missing check?

I disabled each check by itself, in the builder too where both share it, and ran the test.

| Disabled | First lie that was accepted |
|---|---|
| the scan's tag sum; a bucket's tag; a probe's MAC; the mask of applied clauses | altered |
| a page's tag; the result of the repeated lookup; a page's index in its tag | false absence |
| the check for withheld lists | withheld pair list |
| the ban on excluding a folded column | inverted clause |
| a bucket's index, or a unit's s-term, in its tag | other query |
| a chunk's index | other column |
| a unit's index; a statement's offset | reordered |
| a pair list's x-term | other pair list |
| a pair list's dimensions; the list length in a chunk's tag | altered |
| the list length in a unit's tag | **none at first**: no single bit turns 2k - 1 into 2k. I added "other length", which is accepted |

Without raising the threshold past dropped lists, the model test fails with honest replies rejected. Two checks were not mutated: that a sum is
below the prime, which matters for 93 of 2^60 values, and that a list is no longer than the segment, which only bounds memory.
