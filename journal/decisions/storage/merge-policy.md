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

## Staggering the largest merges

All shards grow at the same rate. At 50,000,000 documents the eight inner shards split together, and all 64 leaves
were then due at once, two on each gateway. A simulated day, in which a leaf's merge takes 40 s and one runs at a time:

| Option | Most merges that wait | Mean segments |
|---|--:|--:|
| Each inner shard splits at its own threshold, from 1 to 1.44 times the usual | 32 | 78.4 |
| Splits wait in the same queue, behind the leaves' merges (chosen) | 15 | 77.0 |
| For comparison: all at once, taking no time | | 74.9 |

Different thresholds gave different periods, which coincided again. The queue needs no coordination: every gateway
picks the heaviest waiting merge, and competes for its claim. A merge skips the queue if it purges, or adds more
than a quarter to its leaf, so imports still settle in parallel. The effect on search latency was not measured.

## Keeping the deletion checkpoint

The change with no measured gain was a publication of its own for each checkpoint, and that was already
reverted. The checkpoint itself is what bounds the replicated state: every publication appends a delta, and nothing
else removes one. By calculation, 800 updates a second add 32 KB with each seal, or 276 MB a day, and the state must
stay below 256 MiB. It stays.
