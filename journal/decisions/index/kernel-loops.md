# The kernel's loops, and fewer probes for long documents

## Problem

On `real`, the kernel ran at 0.78 to 0.92 of Tantivy's rate on a Zen 5 EPYC, and at 0.62 to 0.67 on the older EPYC of the published figures.
The target is 1, so the aim was 1.35 on the faster machine. **It reached 1.14 to 1.32 there.** On the older machine, eleven runs gave [0.84 to 1.20](#costs).

The machine's speed varied by a factor of two within seconds. So a temporary harness linked the old and the new crates into one process, alternated
between them every 256 searches, and compared the medians of 5 to 9 passes. Its ratios repeat within about 0.04, and are higher when the machine is idle.

## Where probes come from

A plaintext simulation of 6,000 `real` searches, with a simpler tokenizer. Values are means for one search.

| Pair lists | Probed candidates | Tags sent | Buckets read | Cells of matches |
|---|--:|--:|--:|--:|
| None | 135 | 323 | 232 | 127 |
| Budget 17, as before | 73 | 183 | 116 | 42 |
| Priority `sqrt(s) * x` instead of `s * x` | 74 | 174 | 111 | 39 |
| Dense lists store their complement | 66 | 165 | 103 | 35 |
| Budget 23 | 64 | 159 | 99 | 33 |
| **Complements and budget 23** | 56 | 140 | 86 | 27 |

I had expected to remove most probes. But a list costs about a bit for each posting, so 23 bytes cover some 180 x-terms for each posting, in documents of 990 keywords.
Within 50 bytes a pair, only a quarter of the probes can go. The other priority would weaken the bound on probed candidates, and was not built.

Most of the gain came from loops that had been tuned twice. Callgrind showed what sampling had not: even after the first change below, a search ran about
100,000 instructions outside AES, with about 25 for each packed integer, 100 for each ID and 130 for each cell of a cross-tag.

## Changes

Time relative to the start. Each row adds to the row above, and was measured as a whole. `firm` has 4 segments of 250,000 documents and 128 searches in a message.

| Change | `real` | `firm` | `common` |
|---|--:|--:|--:|
| Loops compiled for common cell sizes; bits packed without a branch; CRC with memory operands; one AES call for a batch's pair lists; one dictionary pass for a single scan | 0.77 | 0.93 | 0.89 |
| The rounds of the cell MAC unrolled | 0.74 | | |
| The `bitpacking` crate; byte-aligned probe fields; addresses read only when needed | 0.75 | 0.94 | 0.80 |
| All remaining buckets prefetched once 32 candidates are left, instead of 12 | 0.74 | 0.93 | |
| Complements, and a query flattened once instead of for each segment (writing a scan: 0.83) | 0.67 | 0.92 | 0.80 |
| 64 requests in lockstep instead of 16 (in another build: 0.92 to 0.89) | | 0.89 | |
| Budget 23 for long documents | 0.65 | | |
| Callers copy a padded ID of constant size (the last step: 0.66 to 0.58) | 0.63 | | |

Segments of 2,000 documents gained only 5%. A `firm` search has no dominant cost: its largest function, the dictionary lookup, has 12%.

## Result

`experiments/peers`, rate relative to Tantivy, on seeds 11, 12 and 13, which were not used for tuning. The lowest ratios are from runs in which both engines were fast.

| Mix | Before | After |
|---|---|---|
| `real` alone | 0.82; 0.84; 0.87 | 1.31; 1.14; 1.14 |
| `real` after the other mixes | 0.82 (seed 1) | 1.32; 1.29; 1.22 |
| `firm` | 2.48 (seed 1) | 2.63; 2.71; 2.64 |
| `common` | 13.1 (seed 1) | 19.4; 17.9; 18.5 |

The comparison's adapter now copies the padded ID, as the gateway does.

## Costs

- The index of `real` grew from 40.4 to 47.0 bytes a pair for 2 to 4% of the time, and its build from about 1,100 to 1,600 CPU ns a pair (means of 8 noisy builds).
  The older machine gave 0.84, 1.08 and 1.04 even so, and we removed the larger budget. **That was premature.** Eight alternating pairs there gave
  0.92 to 1.02 without it (median 0.98), and 1.05, 1.20, 1.05, 1.01, 1.03, 1.02, 0.99 and 1.02 with it. The median build took 258 and 275 ms on all cores.
  So it was restored. The budget stops growing at 768 MiB, so the largest segments keep their size, and `firm` is unaffected.
- Aligned fields raised a `firm` search from 615 to 630 bytes on the wire.

## Rejected

**One cache line for each probe.** A bucket held five whole tags, and a quarter of the entries overflowed to the next of about ten levels, so a lookup read 1.34 lines.
The dictionary had the same form. `experiments/segment-kernel/one-line-table.patch` applies to commit `6efbd82`; it does not adapt the tests.

| Relative to the start | Fingerprints, then cells | One line |
|---|--:|--:|
| `real`, server's last round | 0.72 | 0.64 |
| `firm` in batches, server's last round | 0.91 | 1.34 |
| `firm` alone, server's last round | 0.96 | 1.47 |
| `firm` alone, server's scan | 0.91 | 0.79 |
| `firm`, bytes a pair | 42.0 | 43.8 |

I had counted lines and ignored where they are. Most probes end at their fingerprints, which fill a seventh of the table and so are more often in the caches and the TLB.
A batch also waits for one miss at each level that any of its lookups reaches.

| Other idea | Result |
|---|---|
| Copies of 12 hot functions for AVX2 and BMI2, chosen at run time | `real` 0.71 to 0.75 against 0.68: ID decryption slowed, and the rest hardly changed |
| Prefetching all buckets of 128 candidates at once | nothing on `real`; the last round of `firm` 1.03 against 0.86 |
| Bucket prefetches inside the address loop, or 24 ahead of the matching loop | the last round about 5% faster on `real`, but 6 to 12% slower on `firm` |
| Prefetching 8 blocks of a list with its header | within the noise |
| Padding AES calls to the library's batch of 64 blocks | within the noise |
| Separating the compaction of survivors from the fingerprint loop | no gain: I had blamed store forwarding, but the loop waits for its buckets. It stays, as the simpler code |
