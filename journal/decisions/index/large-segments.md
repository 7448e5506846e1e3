# Segments of 400,000 texts and more

## Problem

A leaf held about 110,000 `archive` texts, so 100 million would have 1,024. Each costs every search its lookups and requests. A build held its whole file in memory, which would be 6 GB for 2^19 texts, and a segment had at most 2^27 pairs.

All figures are from `segment-kernel --bin archive` on a machine with a load of 60 to 280, so CPU times are too high and vary by half between runs.

## What a size gains

100 million texts, bound 32,768:

| Texts a segment | Segments | Scans a search | Bytes | CPU, ms | Attachment without ranking, bytes a text |
|--:|--:|--:|--:|--:|--:|
| 97,657 | 1,024 | 361 | 35,059 | 7.6 | 516 |
| 195,313 | 512 | 198 | 27,134 | 4.8 to 5.1 | 477 |
| **390,625** | 256 | 117 | 24,479 | 2.6 | 444 |

A build of 524,288 texts took 224 CPU µs a text, so a rebuild costs 117 CPU seconds, and 69 s on 8 threads here. It also reads the records and uploads 6 GB, which I did not time.
Its peak was 7.3 GiB, of which 2.3 were the input. A gateway holds records more than once at times, so a leaf has at most 460,000 texts. 100 million have 256 leaves either way.

## Changes to the builder

| Change | Gain by itself |
|---|---|
| Write the file in order, a few MiB at a time. The heap is generated in batches | The file, 11.7 KB a text, is no longer in memory |
| One vocabulary for keywords, text lists and ranking, with unsorted rows | Not measured by itself |
| A table with linear probing whose slots are prefetched 64 at a time, instead of a `HashMap` | The vocabulary pass fell from 26 to 41 µs a text to 17 to 21 |
| Columns of long documents hold no resident x-term | Writing fell from 121 to 32 µs a text |
| Padding for distinct labels covers the labels, not also the rounding of the words | Dictionary 290 to 145, heap 2,361 to 1,574, attachment 676 to 459 bytes a text (with 512 and then 256 segments) |

The pair limit is now 14 × 2^24, which the 3-byte addresses allow even if no pair is resident. No field had to grow.

**Failed:** drawing padding by a binary search of the rows' offsets, once the resident lists were freed, took 3% of a build. A pool with about 8 entries a document replaced it.
**Misleading:** without link-time optimization the same build took 600 µs a text, a fifth of it in array helpers that were not inlined.

A word now weighs a sixth of a label, and 10 bytes of a token stream one label. Distinct pairs of words no longer need memory of their own, so the pass that counted them is gone.

## An index larger than memory

Servers locked whole files while memory lasted, so later segments had nothing in memory. They now lock tiers: the dictionaries and cross-tags of all segments, then heaps, and the rest only if all of it fits.
At 100 million texts on 40 servers, those are by calculation 2.0 GB, 12.6 GB and 73 GB on each.

`--cold-searches 4000` drops the segment from the page cache and then reads the tiers in. Pages are scaled to 256 segments; times are for one.

| In memory | Pages of 4 KiB a search | p50, p99 | With overlapped reads |
|---|--:|--:|--:|
| Nothing | 306 | 191 µs, 1.6 ms | 185 µs, 1.2 ms |
| Dictionary and cross-tags | 104 | 64 µs, 212 µs | 88 µs, 567 µs |
| Those and the heap | 0 | 2.3 µs, 7.2 µs | |

With the bound at 65,536, overlapping took the middle row from 107 to 58 µs. So its gain within one request is inside the noise of this virtual disk, which the host caches.
Pages that a search has read stay cached, so the counts are lower bounds for a server with no free memory. [A running server](../storage/index-beyond-memory.md) was measured later.
