# A state with millions of real objects

`experiments/large-state/measure_large_state.py` on 3 servers and 2 gateways, with the data in a tmpfs and about 35 puts a second.
The machine had 32 cores and **a load average of 120 to 250 from other work**, so times are upper bounds, and an election can have another cause. Each column is one run.
The 3 million objects of 100 TB are [below](#three-million-objects).

| | `d5e956bc` | Chunked state | With the fix below |
|---|--:|--:|--:|
| Objects | 1,003,854 | 999,617 | 498,633 |
| Texts in the tail | 50 MB | sealed | 50 MB |
| Last snapshot after the fill | 87 MB | 36 MB, later 70 MB | 61 MB |
| Elections during the fill | 8 | 6 | 0 |
| An empty gateway serves after | not in 60 s, twice | 4.2, 3.2, 4.4 s | 2.9, 2.5, 0.9 s |
| Elections during those starts | 18, 17 | 0, 0, 1 | 0, 0, 0 |
| Slowest put during them | 5.1 s, and 6 failed | 1.07 s | 0.09 s |
| A gateway serves after a pause of 30 s | not run | 0.1 s | 0.1 s |
| A restarted follower votes after | not run | 9.7 s | 10.0 s |
| An emptied follower votes after | not run | 2.8 s | 4.1 s |
| Memory of a server | 0.7 to 0.9 GB | 1.3 to 1.5 GB | 1.0 to 1.2 GB |

The chunked state has an entry in the pack table for each object too. `d5e956bc` has none.

## An election at each checkpoint

The second column had an election every 63 to 69 s, whether or not a gateway was starting. The first guess was the machine's load, but the period was that of the checkpoints.
Every server applied all commands since the previous checkpoint to its copy of that state, under the lock of the applied state. At 400,000 objects, `perf` showed one burst of 0.5 CPU-s in 75 s, against an election timeout of 0.25 s.
A background thread now does that (`log/machine/base.rs`). A run with 410,000 objects had 6 elections during its fill before the fix. The load was lower during the run with the fix, about 120 against 200 or more.

## Three million objects

One run of `7af9f76f` with the patch and without LTO, at a load average of 110 to 250. The fill took 11 minutes, and the files 45 GB (calculated).

| | |
|---|--:|
| Objects | 3,001,163 |
| Snapshot after the fill, and after the next checkpoints | 98 MB, 227 MB |
| Elections during the fill | 1 |
| **An empty gateway serves after** | **7.2, 3.3, 7.3 s** |
| **Elections during those starts** | **0, 0, 0** |
| Slowest put during them | 0.22 s, and none failed |
| A gateway serves after a pause of 30 s | 0.2 s |
| A restarted follower votes after | 32.5 s, with 47 CPU s |
| An emptied follower votes after | 6.5 s, with one election and a put of 1.8 s |
| Memory of a gateway, and of a server | 0.7 to 1.1 GB, 2.8 to 3.8 GB |

So the goal for a gateway, 30 s without an election, is met. The election came in the step that deleted a follower's 2.8 million files from the same tmpfs, and its cause is unknown.

## Not explained

- A server needs over 1 KB of memory for each object. It keeps recent commands, the names of its files and encoded states besides two tables, and no profile was taken.
- The restarted follower took 11 CPU-s with a million files in the second column.
- After a follower was emptied, a fifth of the objects waited for repair, which did 700 a second. Those had been acknowledged with two of three fragments, presumably because of the load.
- The run with the fix had one election in its six minutes, during that repair.
