# Cross-tags in shared buckets

## Problem

[The estimator](../../measurements/joint-keyword-recovery.md) recovered 23% to 32% of the searched keywords, mostly from repeated probe addresses. An address in the binary fuse table
had about 50 bits, so one repeat proved that two searches had the same x-term and a common document.

## Options

| Option | Outcome |
|---|---|
| Probe only the survivors that the resident lists accept, and pad with dummies | Not built. Two searches that differ in a resident term would show, by their common addresses, nearly the result count |
| Remember probes, and never repeat an address | Not built. It would work for one gateway and 30,000 searches, which is the experiment, and not for a firm |
| A copy of the cross-tags for each class of s-terms | Not built: 17 bytes a pair for each copy |
| Scan each x-term too, filtered by the s-term's column | Not built. It needs one round only, but shows each x-term's token and length |
| **Fewer distinct addresses** | Built. Unrelated probes then collide too, and a repeat is weak evidence |

For two probes of `D` documents with `k` stored keywords each, and `B` pairs a bucket, an address repeats with probability `B / (k D)` by chance and `1 / D` more if the x-term is the same.
The likelihood ratio is `1 + k / B`: 3 for the benchmark's corpus, against a prior of one in thousands.

The reply is the whole bucket, so entries must be short. Sixty-bit fingerprints would allow only 6 in a block. A permutation of (keyword number, ordinal) needs 18 bits and is exact.
It moves the fingerprint from each pair to each keyword, where it costs gateways 4.5 more bytes.

## Results

Two segments of 781,250 documents in one process. Times are single runs on a busy machine, and do not differ beyond the noise.

| | Fuse table | Buckets |
|---|--:|--:|
| File, bytes a pair | 50.9 | 44.0 |
| A `day` search, scaled to 64 segments | 14.2 KB | 17.8 KB |
| Resident index with its padding | 40 MiB | 46 MiB |
| Build, ns a pair | 432 | 420 |
| Search of both segments, µs | 25.5 | 26.3 |

So a search pays 3.6 KB. **Recovery fell much less than I expected**: from 23-32% to 23-28%, and by about one point in a simulation with [a common resident set](common-residents.md). A search
probes dozens of addresses, and their likelihood ratios multiply. The buckets stay mainly for the 7 bytes a pair; the fuse table is in the parent of `2d1975a`. I expected the build to get much faster without peeling; the columns dominate it.

## Declines

A server could decline any scan as too large, without proof and without being named. A decline is now the start of the full reply, with its tag, and the gateway repeats the size test.
