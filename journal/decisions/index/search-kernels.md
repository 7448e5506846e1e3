# Search and build kernels

## Problem

The first correct version took 46 µs for a `firm` search of one million documents, three times my estimate, and 34 µs of it were
the server's probes. Plaintext Tantivy takes 13 to 18 µs.

## Changes

`experiments/segment-kernel`, 250,000 documents, budget 10, 4 KiB pages, a shared 3 GHz EPYC virtual machine. Each row adds one change to the row above.
Values are medians of 5 runs. The fastest run was up to 40% below the median, so **steps under 10% are within the noise**. "x16" sends 16 searches in one message.

| Change | `firm`, µs | `firm` x16 | `common` | `real` | Build, CPU ns a pair |
|---|--:|--:|--:|--:|--:|
| First version | 14.6 | 13.4 | 100 | 54.0 | 579 |
| `aes` 0.8 instead of 0.9 | 13.3 | 13.7 | 102 | 47.4 | 586 |
| CRC instructions instead of the library call | 12.7 | 11.9 | 95 | 52.5 | 572 |
| 64-byte blocks instead of 128 (+1.1 bytes a pair) | 12.6 | 12.3 | 97 | 48.3 | 551 |
| **Buckets of fingerprints** | 8.0 | 7.3 | 84 | 30.6 | 531 |
| **Requests in lockstep** (search); **short keywords interned by value** (build); few IDs in the summary (`real`) | 7.2 | 5.4 | 76 | 26.4 | 452 |
| mimalloc, as in the product | 7.4 | 5.2 | 85 | 27.8 | 446 |
| Cells read only after every fingerprint matched | 6.7 | 5.1 | 89 | 26.7 | 453 |
| CRC inlined | 7.2 | 5.1 | 79 | 26.1 | 409 |
| Prefetch in the builder's heap copy | 6.9 | 4.8 | 82 | 26.2 | 481 |
| ID cells copied without a branch | 6.9 | 4.5 | 73 | 25.7 | 468 |
| Prefetch of the sketch, and of all buckets of a small probe | 6.7 | 4.8 | 74 | 24.6 | 436 |

- **Buckets.** The first table was a directory of offsets and buckets of about 8 whole tags: two pages and five cache lines for each probe. I had
  assumed that prefetching would hide them, but in a virtual machine the page walks limit throughput. Now one line of 8-bit fingerprints rejects 87% of absent tags.
- **AES.** `aes` 0.9 selects VAES, but the profile showed it broadcasting the round keys through calls that were not inlined, on every call.
  Forcing my side of the call inline did not remove them. Most calls here encrypt 1 to 8 blocks, so the AES-NI code of 0.8 is faster.
- **IDs** use CTR and CBC-MAC across a batch of cells, about 19 ns an ID on `real`. A library AEAD call for each ID was not measured; its tag would add 8 bytes to each result.
- The last five rows gain about 10% together. None is distinguishable alone. A second series, on a busier machine, had the heap prefetch at 374 against 466 ns.

## Result

`experiments/peers`, one segment, one search at a time, IDs returned, default budget, two seeds not used for tuning. There the segment is in memory from mimalloc,
which may use huge pages; a server's mapped file may not.

| Mix | Sealdex, searches/s | Tantivy | Ratio | Target |
|---|--:|--:|--:|---|
| `firm` | 102,727; 129,548 | 55,821; 75,834 | 1.84; 1.71 | 2: missed |
| `common` | 4,042; 4,322 | 425; 429 | 9.5; 10.0 | 2: met |
| `real` | 38,780; 41,786 | 58,987; 61,069 | 0.66; 0.68 | 1: missed |

Tantivy's index of `real` is 2.6 MB and fits the cache. The padded segment is 74 MB, and every probe is a random access. Two shortcuts were rejected without being built.
Probing the rarest x-term first would reveal the order of the x-terms' counts. Keeping all IDs of a small segment in the summary would help only corpora as small as this one.

## Roofline

Measured on this machine, in 2 GiB of 4 KiB pages: a dependent random read takes 463 ns, and independent ones 36 ns each (211 and 17 ns with huge pages).
Counts in this table are estimated from the code, for `firm` on a segment of 781,250 documents: 26 candidates and 6 matches.

| Resource | Amount | Lower bound |
|---|---|--:|
| AES blocks | about 170 | 0.3 µs |
| Random cache lines | about 120 | 2 to 4.3 µs |
| Longest chain of dependent misses | about 10 | 2 to 4.6 µs |
| **Measured, alone** | 585 wire bytes | **7.0 µs** |
| **Measured, 16 in a message** | | **4.5 µs** |

So memory is the limit, and a batch runs near it. More speed needs fewer lines (a larger budget, fewer segments) or huge pages.

| Layout | `firm`, alone / x16 | Wire | `common` |
|---|---|--:|---|
| 1 million documents in 4 segments | 25 / 16 µs | 1,145 bytes | 300 µs, 37 KB |
| Each further segment of 2,000 documents | 1.7 / 1.1 µs, of which the client has 0.6 | 42 bytes | 2 to 3 µs |
| 50 million in 64 segments (extrapolated) | 450 / 290 µs, a third on the client | 37 KB | about 10 ms, 550 KB |

The fixed cost of a segment misses an aim of 0.3 µs for each side.

## The builder

It takes 500 to 670 CPU ns a pair at the default budget, or 25,000 to 33,000 benchmark documents a CPU-second. A segment of 2,000 documents takes 33 ms on 8 threads.

Peak memory, output included and source excluded, on 8 threads:

| Variant | 47 million pairs | 64 million pairs |
|---|--:|--:|
| Encoded lists in growing vectors | 3,389 MiB | 3,793 MiB |
| Vectors reserved in advance (6 threads; 3,564 without) | | 3,863 MiB |
| **Encoded lists in anonymous mappings** | 2,627 MiB | 3,677 MiB |
| Growing vectors, `MIMALLOC_PURGE_DELAY=0` | | 3,061 MiB |

The last row shows that much of the peak is freed memory which the allocator has not yet returned.

## Second pass

This followed [pair matrices](pair-matrices.md). The machine's speed drifted: nine runs of one binary took 14.8 to 27.1 µs for `real`. So the experiment
now counts each block of 256 searches with the fastest of nine passes, and its figures are lower than those above for the same code.
Single changes compare the best of 3 to 16 runs of each side. `firm` x16 is on 1 million documents in 4 segments.

| Change | Measured on | Before, µs | After, µs | Kept |
|---|---|--:|--:|---|
| **Prefetches in loops of their own** | `firm` x16 | 6.03 | 5.33 | yes |
| A posting list with many survivors is read at once | `real`, server's scan | 1.50 | 1.09 | yes |
| Fingerprints matched without a branch | `real`, server's last round | 6.48 | 5.95 | yes; within the noise, but shorter |
| Shorter loops for ID cells | `real`, client's last step | 3.16 | 2.98 | yes; within the noise |
| A prefetchable table of exact counts | `firm` x16 | 5.33 | 5.43 | no: the client gained 0.13 µs for 50 lines |
| AES through VAES intrinsics | `real`, client's last step | 2.74 | 1.89 | no; the library [later matched it](../../measurements/search-cpu.md) |
| `aes` 0.9 for whole batches of 64 blocks, 0.8 for the rest | `real` | 12.3 | 13.1 | no |
| 2 MiB pages for the segments (`--huge-pages`) | `firm` x16 | 5.33 | 4.89 | up to the server |

- **Prefetches.** I had assumed that a prefetch is free. Two thirds of the dictionary lookup's samples were on two prefetch instructions inside loops that also check a
  CRC, and 8% on as many prefetches in a tight loop. Evidently one that misses the TLB blocks retirement, so only neighbors overlap their page walks.
- **VAES** cut the share of AES in `real` from 12% to 5%, and one run of the peers gave 0.86 of Tantivy's rate. It is AES of our own, and the product uses only
  library primitives. The library's VAES code broadcasts its keys on each call, which consumes the gain.
- **ID cells.** Four AES blocks instead of five did not make decryption faster: 2.67 µs before and 2.60 after, for 165 IDs. The loops around AES cost more than AES.

All changes together, on a seed not used for tuning, three runs of each side at the same time:

| Layout and mix | Before, µs | After, µs | Bytes before | Bytes after |
|---|--:|--:|--:|--:|
| 781,250 documents, `firm` x16 | 3.9, 4.0, 5.8 | 2.5, 2.6, 2.6 | 588 | 297 |
| the same, `firm` alone | 5.5, 6.3, 7.5 | 4.8, 4.9, 5.2 | | |
| the same, `common` x16 | 127, 127, 129 | 84, 85, 89 | 34,600 | 25,600 |
| 1 million in 4 segments, `firm` x16 | 10.5, 11.0, 11.4 | 7.0, 7.1, 9.9 | 1,144 | 613 |
| 20 segments of 2,000, `firm` x16 | 12.5, 16.4, 16.8 | 10.7, 11.4, 14.6 | 872 | 750 |
| `real` alone | 15.7, 15.9, 21.9 | 12.7, 12.8, 12.9 | 5,525 | 4,994 |

Against Tantivy, on three such seeds: `firm` 2.23, 2.27 and 2.42; `common` 12.5 to 14.5; `real` 0.73, 0.77 and 0.80, which **misses the target of 1**.
The two have about the same median on `real`. Sealdex loses on the searches with hundreds of candidates, where each cross-tag costs two checked cache lines.
The comparison's adapter for Sealdex now copies an ID once instead of twice; that was not measured by itself.

The builder's peak at 64 million pairs, on 6 threads, with a file of 2,600 MiB (2,490 before):

| Variant | Peak, MiB |
|---|--:|
| Before | 3,649; 3,650 |
| The heap is written in stripes, and each stripe's buffers are freed | 3,160; 3,327 |
| Large temporary arrays in anonymous mappings | 2,907; 2,935 |
| **Postings freed before the cross-tag buckets are written** | 2,787; 2,809 |

Its CPU time did not change measurably: 506 to 534 ns a pair for 781,250 documents, against 512 to 596.
