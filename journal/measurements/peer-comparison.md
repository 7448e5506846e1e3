# Comparing the search kernel with other indexes

## Problem

The speed targets are ratios to Tantivy, Findex and OXT. The earlier figures for those peers (about
10,000, 169 to 286, and 10 to 15 searches a second) came from a different corpus and were not measured
beside Sealdex. A ratio against a badly configured peer would prove nothing.

## Choices

| Peer | Choice | Why |
|---|---|---|
| Tantivy | Its scorer driven directly; IDs in three `u64` fast fields | Avoids collectors and block decoding. The document store and string fast fields were not timed |
| Findex | A custom encoding that packs values into 1,024-byte words | No framing for each value. Other word sizes were not timed. Its decoder must return a standard `HashSet` |
| OXT | Tags only for the keywords of the first 500 queries of each mix | A full build takes 60,000,000 group operations. Its size is computed for the whole corpus |
| BXT, BDXT | 96-bit AES tags in a sorted array with a bucket directory, probed in batches | Shows what Sealdex would cost without pair lists. Neither authenticates IDs nor encodes messages, as Sealdex does |

## Results

Commit `a105142`, on one core of a shared AMD EPYC at a load average of 53 to 88 on 32 cores, so the ratios
are more reliable than the rates. Every answer was checked. The `real` corpus is 1,863 US Supreme Court
opinions from CourtListener. All indexes are in the allocator's memory, whereas a server maps files.
Sealdex runs one search at a time here, whereas a gateway batches them.

    cargo run --release --manifest-path experiments/peers/Cargo.toml -- \
        --seed 2 --pass-seconds 4 --file opinions.jsonl

`firm`: 1000000 documents, 60000000 pairs

| Engine | Queries | Searches/s | Range of passes | p50, µs | p99, µs | Time ratio | Bytes a pair |
|---|--:|--:|--:|--:|--:|--:|--:|
| Sealdex | 50000 | 85588 | 67938 to 90532 | 8.4 | 50.2 | 1.00 | 36.4 |
| Tantivy (plaintext) | 50000 | 54758 | 43658 to 68504 | 13.3 | 104.7 | 1.56 | 1.7 |
| Tantivy (plaintext), no IDs | 50000 | 64339 | 48791 to 77154 | 12.0 | 76.9 | 1.33 | 1.7 |
| Findex | 546 | 116 | 106 to 136 | 4172.5 | 43628.8 | 581.54 | 34.7 |
| Findex, no IDs | 1981 | 419 | 385 to 495 | 1196.3 | 13220.1 | 198.09 | 20.7 |
| BXT | 26600 | 5610 | 4564 to 6649 | 16.2 | 3513.0 | 15.17 | 17.5 |
| BDXT without pair lists | 23717 | 5136 | 4070 to 5929 | 17.9 | 3804.9 | 16.65 | 17.5 |
| OXT | 41 | 6.87 | 5.91 to 9.47 | 5351.7 | 2119475.9 | 6920.41 | 49.5 |

`common`: 1000000 documents, 60000000 pairs

| Engine | Queries | Searches/s | Range of passes | p50, µs | p99, µs | Time ratio | Bytes a pair |
|---|--:|--:|--:|--:|--:|--:|--:|
| Sealdex | 1000 | 3992 | 3313 to 4094 | 217.3 | 889.6 | 1.00 | 36.4 |
| Tantivy (plaintext) | 1000 | 378 | 355 to 426 | 2518.6 | 4586.8 | 10.57 | 1.7 |
| Tantivy (plaintext), no IDs | 1000 | 455 | 379 to 470 | 2123.3 | 3795.1 | 8.78 | 1.7 |
| Findex | 68 | 16.91 | 16.19 to 17.38 | 56714.4 | 135217.8 | 239.23 | 34.7 |
| Findex, no IDs | 178 | 43.74 | 42.92 to 44.34 | 21896.8 | 53720.2 | 86.46 | 20.7 |
| BXT | 312 | 78.84 | 76.84 to 82.01 | 11240.9 | 27737.9 | 47.18 | 17.5 |
| BDXT without pair lists | 288 | 71.66 | 70.55 to 71.80 | 12675.9 | 35397.0 | 51.39 | 17.5 |
| OXT | 1 | 0.11 | 0.11 to 0.12 | 9015948.7 | 9015948.7 | 79295.94 | 49.5 |

`real`: 1863 documents, 1850062 pairs

| Engine | Queries | Searches/s | Range of passes | p50, µs | p99, µs | Time ratio | Bytes a pair |
|---|--:|--:|--:|--:|--:|--:|--:|
| Sealdex | 20000 | 39793 | 34660 to 42171 | 14.4 | 113.7 | 1.00 | 35.6 |
| Tantivy (plaintext) | 20000 | 59514 | 53967 to 61925 | 14.1 | 54.3 | 0.67 | 1.4 |
| Tantivy (plaintext), no IDs | 20000 | 72428 | 66144 to 77382 | 12.8 | 39.4 | 0.55 | 1.4 |
| Findex | 20000 | 6698 | 6105 to 7225 | 129.2 | 475.4 | 5.94 | 133.4 |
| Findex, no IDs | 20000 | 16409 | 15086 to 20353 | 54.0 | 179.8 | 2.43 | 120.4 |
| BXT | 20000 | 26676 | 25758 to 27992 | 16.5 | 253.7 | 1.49 | 17.9 |
| BDXT without pair lists | 20000 | 25731 | 22957 to 27642 | 17.4 | 264.4 | 1.55 | 17.9 |
| OXT | 328 | 80.62 | 75.15 to 87.48 | 3665.3 | 131208.2 | 430.75 | 49.9 |

Against Tantivy with IDs, Sealdex was 1.56 times as fast on `firm` (the target is 2), 10.6 times on
`common` (2) and 0.67 times on `real` (1). OXT's figures rest on 41 `firm` queries and one `common` query,
and are orders of magnitude only. [The kernel's second pass](../decisions/index/search-kernels.md#second-pass) has later ratios.

## Wrong guesses

- Tantivy was expected near 10,000 `firm` searches a second. It does 55,000 to 64,000, so the targets that
  are ratios to it are about six times as hard as they looked. The first Sealdex kernel did 40,209
  against its 52,797 (seed 1).
- Ratios were first taken from the median whole pass. One run then showed OXT at 144 times Sealdex's time,
  and another at 3,981 times: a single stall in Sealdex's 41-query prefix outweighs the prefix itself.
  Each query's median over the passes is now used.
- Pair lists gain little on the `real` corpus: with 1,863 documents every list is short, and plain
  cross-tags take only 1.5 times as long.
