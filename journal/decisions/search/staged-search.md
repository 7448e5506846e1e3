# The staged search path

## Problem

The path of 0.1.0 had three rounds, chose an s-term in each segment, dropped deleted candidates before probing, and picked
its connection by an estimate. Servers saw each of those choices. Six of its files imported each other.

## Decisions

- **Both rounds run beside the barrier.** Deleted candidates are probed like others, so no round needs the snapshot. Each
  server's runs return sets of ordinals, and deletions, pages and IDs are local work afterwards.
- **The reply picks the connection.** A scan in a batch carries a limit of 64 KiB, and the server declines a larger reply. The search then
  runs by itself, which costs it a round trip. A false refusal needs no proof, because it costs only that.
- **Three-valued logic is two evaluations**, one with unknown checks true and one with them false, swapped under each negation. Their difference needs records.
- **Small runs stay in memory.** The limit applies to a whole seal, merge or import, not to each of its runs: a chunk of 50 million pairs over 64
  shards would otherwise stay there. Below the root, 8 times the limit bounds the total. The tail's index was not reused, because
  it is split every 65,535 pairs, and each search would visit 16 parts for a million.

## CPU time

`firm` on 160,000 documents and 5 servers, closed loop, alternated with 0.1.0 on a machine with a load average of 60 to 110.
Gateway CPU time for each search in multi-searches of 32, which leave out most of the HTTP cost:

| Version | µs | 0.1.0 in the same runs, µs |
|---|--:|--:|
| First version | 28 | 16 |
| Required terms inline, with no hash map or cache lookup for few candidates | 21.5; 22.4 | 15.4; 16.1 |
| Smaller futures, and a later build with other changes | 14.5; 18.7 | 10.9; 13.5 |

The second build also has a faster reply verifier, so its gain is not that of one change. In the first version, each term was a shared node on the heap, which the batch's
thread read and freed after another thread had written it.

The whole cluster answered 36,300 and 45,700 such searches for each CPU-second, against 46,700 and 57,100: **a fifth fewer than 0.1.0**.
The servers' part is about the same. On the gateway the rest is spread thinly: repeating the intersection, more AES, copies of the batch's state, and allocation.
Single searches reached 15,300 and 15,800 against 22,900 and 25,200, and about three quarters of that gap was outside this path, in the HTTP
server of those builds. `common` was level: 2,660 and 2,710 against 2,570 and 2,700.

## What failed

- Hash prefixes were a tenth of the gateway's profile of `common`. Reading them ahead in steps of up to 64 moved the time and gained nothing above the noise. Removed.
- Runs in memory at first dropped their records, and read them from the servers to check a phrase. For a run of one known document,
  that read showed that it had every word of the phrase. A model review found it, and such a run now keeps its records.
