# The kernel on the older processor

## Problem

On `real`, the kernel ran at 1.14 to 1.32 times Tantivy's rate on the Zen 5 EPYC on which it was [tuned](../decisions/index/kernel-loops.md), but at about 1.0 on the machine
of the published figures. The aim there was 1.15. **The median is now 1.20, and 2 of 12 runs were below the aim.**

That machine is a Zen 3 EPYC (family 25, model 1) with VAES, no AVX-512 and 512 KiB of L2 cache. Every figure below is from it.

## Profile

I had suspected AES, whose batch there is 30 blocks instead of 64. It had only a tenth of the time. The server's last round had 45%.
The loop that matches fingerprints alone had 16%, and two thirds of its samples were on the first load of a bucket **that had already been prefetched**.

A C loop that checks the CRCs of 128 random cache lines shows the same effect, and gives the roofline. Values are ns a line, the median of three runs,
with transparent huge pages requested. Real loads in place of the burst gained at most 4% on `real`. The machine has no performance counters, so I could not confirm that
the processor drops prefetches.

| Array | Dependent load | No prefetch | 8 ahead | 24 ahead | All 128 first |
|---|--:|--:|--:|--:|--:|
| 3 MB, as the buckets of `real` | 36 | 9.2 | 4.7 | 4.6 | 7.2 |
| 90 MB, as its segment | 130 | 46 | 15.7 | 9.9 | 15.4 |
| 2,000 MB | 180 | 57 | 18.4 | 12.1 | 14.7 |

## Changes

A temporary harness linked several versions into one process and alternated between them, as `experiments/peers` does with its engines.
Each row is the time of `real` relative to the version without that change, in three runs. Two builds of the same index differ by 1 to 2%.

| Change | Relative time |
|---|---|
| Buckets prefetched 16 ahead inside the matching loop (24 in the end) | 0.95; 0.88; 0.91 |
| IDs authenticated and decrypted without a copy; no branch on the length of an ordinary ID | 0.93; 1.00; 0.96 |
| The CRCs of three ID cells interleaved | 0.98; 0.99; 0.98 |
| The row above, with one flat list of matched tags, cells prefetched 24 ahead, 256 candidates in a batch, and no `Cell` in `BlockReader` | 0.97; 0.98; 0.95 |
| Probe hashes XORed in vector registers; ID prefetches without a division | 0.98; 0.99; 0.98 |
| Fingerprints of 11 bits instead of 8 | 0.97; 0.99; 0.97 |
| No test of each candidate in a segment without deletions | 0.98; 0.98; 1.01 |

The first two rows are from a busier host, and overstate the gain on an idle one: there, both together gave 0.95, 0.95 and 0.94.

**Fingerprints.** A bucket had room for 55 fingerprints and held 36. Now it has room for 48, and eight offsets divide it by three more bits of the entry.
By calculation, false matches fell from 13% to 2%. The file and the requests keep their size. One cell in 500 lacks its fingerprint byte, which
raises the false hits of the shortest prefixes from 1.8% to about 2.6%. The client discards those by their confirmations, as before.

## Result

`experiments/peers --engines sealdex,tantivy --pass-seconds 1`, the two builds alternating, seeds 701 to 712, which were not used for tuning.
Values are rates relative to Tantivy's. The index has 47.0 bytes a pair on `real` and 42.3 on `firm`, as before.

| Mix | Before | After |
|---|---|---|
| `real` after the other mixes | 1.04; 1.02; 1.08 | 1.20; 1.21; 1.16 |
| `real` with `--documents 100` | 1.05; 1.00; 1.07; 1.05; 1.05; 1.05; 1.01; 1.03; 1.03 | 1.09; 1.05; 1.21; 1.18; 1.24; 1.19; 1.30; 1.23; 1.28 |
| `firm` | 2.42; 2.68; 2.72 | 2.54; 2.63; 2.54 |
| `common` | 15.2; 15.2; 14.4 | 15.0; 15.6; 15.0 |

Both engines were slow in the two lowest runs. `firm` seemed slower, so both versions then ran in one process. In six pairs, the new one took
0.98 to 1.02 of the time on `firm`. On `common` it took 0.97 to 0.99, and once 1.12.

`firm` on four segments, with 128 searches in a message, fell from 5.8 to 5.6 µs (medians of nine).
Most of that is the server's last round, which fell from 0.89 to 0.73 µs.

## Rejected

| Idea | Result |
|---|---|
| Loads, or prefetches to L2 only, in the burst before the matching loop | 0.96 to 1.02 of the time |
| Loads in place of the prefetches of cells and list headers | 4 to 13% slower |
| One queue for all terms, to which a matching tag appends its successor | At most 2% faster than a loop for each term with the same prefetch distance. It decodes every address, and lost to the final form |
| Prefetching a tag's cell as soon as its fingerprint matches | `real` 2 to 4% slower; the last round of `firm` 1.11 against 0.91 µs |
| Reading cells without a branch on their number or their prefix | No faster than the final form, and longer |
| A fixed prefetch distance in the dictionary | The scan of `firm` in batches took 2.6 against 2.4 µs, so it keeps its bursts |
| Prefetching a list's next 2 to 8 blocks with its header, or the postings with the pair lists | Within the noise |

Dropping the CRC of ID cells, which their MAC covers, was not built: a server would no longer detect their corruption when it reads them.

About 4% of the time is in the copy of each keyword into the hasher, evidently a cache miss on the benchmark's strings. A gateway has just parsed its keywords, so I left that alone.
