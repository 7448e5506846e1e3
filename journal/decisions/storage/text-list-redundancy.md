# Text lists stay in three replicas

**Problem.** A text takes about 66 KB on 40 servers, and the goal is 50. Text lists are 11.7 KB in each of three replicas, the other regions 4.7, and records and contents 16.5 with their parity.
The lists are only read, in blocks that authenticate themselves, and they can be recomputed. So they could have less redundancy.

`experiments/text-lists/compare_redundancy.py` simulates 36 servers in three zones, with log-normal calls that fit the measured echoes and a hedge after 15 ms. **No design but the first was built.**

| | 3 replicas | 2 of 3 replicas | Parity 2+1 | Reed-Solomon 4+2 |
|---|--:|--:|--:|--:|
| KB a text, calculated | 66 | 54 | **48** | **48** |
| Calls in a round to all segments | 12 | 24 | 36 | 36 |
| Three rounds, p50 / p99 ms | 29 / 47 | 38 / 58 | 42 / 62 | 42 / 58 |
| ... one server takes 200 ms | 49 / 57 | 58 / 92 | 58 / 93 | 56 / 69 |
| ... a zone is down | 29 / 49 | 40 / 100 | 53 / 123 | 61 / 140 |
| ... and one server takes 200 ms | 53 / 80 | 607 / 634 | 612 / 644 | 615 / 651 |
| Bytes read while a zone is down | 1 | 1 | 1.33 | 2 |
| Text searches fail with 2 random servers down | never | 6% | 6% | never |
| ... with 5 | 2% | 50% | 49% | 15% |
| ... with a zone and one more server | never | **always** | **always** | **always** |
| Bytes read to repair a byte | 1 | 1 | 2 | 4 |
| Liars among the holders that a search survives | 2 of 3 | 1 | 1 | 2 of 6 |
| Lines of code, estimated | 0 | 600 | 1,500 | 2,000 |

**Leakage** is equal: all servers collude, and a degraded read names the same blocks.

**Choice: three replicas, which misses the goal.** Every other design survives one server or one zone, but has no slack left then. During a zone's failure, one slow server
sets the latency of every large text search. One restart makes them fail until the stripe's 21 leaves are rebuilt, at about 40 s each. A search would also no longer succeed
while one replica is honest. For 100 million texts, the saving is 44 GB on each of 40 servers.

**What the code would need.** A replica is now a whole file with one hash, and any replica can be the source of another. Shares need an index for each holder in the catalog, a hash for each,
a repair that decodes, a rebuild below `k` shares, whole copies again below three or six servers, reads that are divided by server, and a way to name the liar of a decoded block.

**What else was considered.**

| Option | Why not |
|---|---|
| The lists as ordinary objects | Those survive any minority, and so take 2.9 bytes a byte on 40 servers |
| Reed-Solomon 24+16 on all servers, 1.67 bytes a byte | It has slack beyond a zone, but each block of a failed server takes 24 reads |
| Servers fetch missing blocks from each other | The gateway would blame an honest server for a liar's block |
| A word's three copies as each other's replicas | A server could link the copies by failing |

Reed-Solomon 4+2 is the one to build if disks ever decide the cost, for clusters with at least six zones: there a zone takes one share of six.
