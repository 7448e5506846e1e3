# The merge policy

## Problem

Every search visits every segment, so segments cost CPU on each search. Merging them costs builds and
network. At peak there are 3,000 searches and 440 puts a second.

## Shape

The plain design gives each of the 64 shards its own small segments. With two or three each, a search
would visit about 200. Instead, shards form a trie: seals land at the root, and a shard splits eight
ways when it has half the size of a leaf. A shard's runs merge when the larger is at most a ratio times
the sum of the smaller ones.

## Ratios

`indexer/policy/tests.rs` simulates the real policy for one day: 8,640 seals, each of 4,400 puts and
4,400 deletes of random documents. These are counts from the simulation, not timings.

| Inner ratio | Leaf ratio | 1M documents, 5 servers: segments, write amplification | 50M documents, 40 servers |
|--:|--:|--:|--:|
| 1 | 1 | 10.6, 7.4 | 144.0, 9.6 |
| 1 | 4 | 8.5, 7.8 | 126.6, 10.1 |
| 3 | 4 | 7.6, 9.7 | 121.0, 15.3 |
| 3 | 8 | 5.6, 13.4 | 104.9, 18.3 |
| 8 | 8 | 5.4, 15.8 | 102.8, 22.5 |
| **3** | **16** | **5.6, 13.4** | **74.9, 24.8** |
| 8 | 64 | 5.4, 15.8 | 72.8, 29.1 |

The first guess was 3 and 8. A split hands each leaf a run of 1/16 of its size, so with 8 that run stayed
beside the leaf until the next split. With 16 it merges at once: 29% fewer segments for 36% more writes.
An amplification of 25 is 11,000 documents built a second, about one gateway core.

## Mistakes

- A chunked import ended with 96 segments instead of 64. The leaf depth grew from 5 to 6 during the
  import, and small runs at depth 5 never split, because nothing is ever added there again. Now a run
  at a depth that no split leads to always moves down. The simulation found this.
- Later chunks of an import were small relative to the index, so they went to inner shards and were
  written three times or more. They now go straight to the leaves.
