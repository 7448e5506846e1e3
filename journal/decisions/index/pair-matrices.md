# Pair matrices and shorter replies

## Problem

At full scale the gateways' network links were the queue. A `firm` search moved about 590 bytes and probed 26 candidates in each
of 64 segments, for 6 matches. A larger budget was a poor lever: 21 instead of 14 gave 449 bytes, at 49.0 bytes a pair in the file.

By calculation, most of the 20 failing candidates came from s-terms of 8 to 140 postings. A pair list of such an s-term holds one or two
positions, behind an 8-byte header, a dictionary entry and three cache misses. So the product rule rightly gave them almost none.

## Changes

`experiments/segment-kernel`, `firm`, 781,250 documents. Each row adds to the row above. Counts and bytes repeat within about 1%.

| Change | Candidates | Scan request | Scan reply | Probe request | Probe reply | Total | File, bytes a pair |
|---|--:|--:|--:|--:|--:|--:|--:|
| Start, budget 14 | 26.4 | 59 | 77 | 267 | 193 | 596 | 41.3 |
| Matrices at budget 17; shorter ID cells; no tokens for missing lists | 13.5 | 38 | 46 | 108 | 132 | 323 | 42.9 |
| Folded matrices for the shortest lists | 9.9 | 45 | 38 | 65 | 132 | 280 | 42.9 |
| **Every token again, and masked selectors** | 10.1 | 61 | 38 | 68 | 132 | **300** | 42.9 |

The three changes of the second row affect different columns: the tokens the first, the matrices the second and third, the cells mostly the fourth.

- **Matrices.** A short list ends in 256 bitmaps, one for each of the commonest keywords. They are twice the entropy, but need no header or
  dictionary entry, and are usually in the page of the postings. Columns of varying size would be smaller, but their sizes would reveal the x-term's count.
- **Folding.** With three positions to a bit, a keyword in 4% of the documents still removes about 88% of the candidates, for a third of the space.
- **Cells.** A 20-byte ID took 32 bytes: a terminator, padding and a tag. Now only IDs that end in byte 0 or 1 have a terminator, and a
  reply has one sum for 64 tags. It is an integer sum because in an XOR the tags of a repeated cell cancel. `common` fell from 34.7 to 25.6 KB.
- The dictionary lost a fingerprint byte and the header gained a check byte, which pays for a third of the larger budget.

Which s-terms get a matrix matters little. `M` is the count from which the product rule covers all 256 keywords:

| Lowest count with a matrix | Lowest count without folding | Candidates | Bytes |
|---|---|--:|--:|
| `M/8`; `M/12`; `M/16` | the same | 13.8; 13.5; 13.5 | 328; 323; 322 |
| `M/24` | `M/2`; `M/4`; `M/8` | 9.9; 10.1; 11.0 | 283; 282; 291 |
| `M/40` | `M/4`; `M/8` | 9.9; 10.8 | 280; 289 |
| `M/60` | `M/3` | 9.7 | 279 |

I chose `M/32` and `M/4`.

## Costs

- The gain needs a query keyword that is among the 256 commonest and yet selective, as a year is. The `real` corpus gets no matrices, because its
  commonest words are in most documents. Its bytes fell by 10%, nearly all through the cells.
- Matrices take budget from long lists: the bound on probed candidates rose from 2,100 to 2,500.
- The secret column order takes 64 AES blocks, so writing a scan request rose from 0.20 to 0.42 µs. The client's total still fell, from 1.26 to 0.98 µs.
  A small Feistel network would be cheaper, but would be a primitive of our own.

## A leak that I introduced

The client can compute which lists exist, so I first sent only their tokens, reasoning that a server learns that anyway. A model review showed two
cases where it does not. An s-term that no document holds can have a high estimate through collisions in the sketch: in the review's test corpus of 200,000 documents,
21 to 27% of such searches sent a token, and so showed which x-terms are common. And where the builder had dropped a list, a token without a list bounded
the x-term's count from both sides. Every token is now sent, and a column's index is masked with a salt that only an existing list holds. That costs 20 bytes.

## Not built

| Idea | Why not |
|---|---|
| A dictionary sized for the actual lists, which would free about 5 bytes a pair | Each variant that I found reveals the number of distinct keywords, at rest or through collisions |
| A cuckoo dictionary, with one cache miss fewer | Where entries land depends on the load, unless filler is inserted too |
| Removing the common prefix of IDs | The cell size would reveal how similar the IDs are |
| Postings as a keyed permutation of ordinals, so that `common` replies need no positions | It needs a cipher on domains as small as a segment |
