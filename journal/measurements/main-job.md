# The main job

## Problem

A search for three or four keywords must return exactly the matching IDs while documents are added
and deleted. The figure that matters is its p99 at peak, open loop; after that, searches per
CPU-second.

Two prototypes came before the product. In the first, on one segment of 1,000,000 documents, a
typical search cost 225 us with cross-tags alone and 11 us with pair lists. In the second, on 40
two-core machines, 10,000 small round trips a second cost 1.3 cores, which is 130 us each. So the
cryptography is not the expensive part: one extra message costs more than ten searches' worth of
AES. The design therefore counts messages and round trips first.

## Options for the path of a search

| Step | Plain design | Round trips | Chosen | Round trips |
|---|---|---|---|---|
| Freshness | Ask the leader, which runs a ReadIndex round (9 ms p50, 18 ms p99 with 40 voters in the prototype) | 2 | Ask the leader for its commands and a majority for their terms, at once | 1 |
| Round 1 | After the barrier | 1 | Beside the barrier, on the segments last seen; the replies carry the terms | 0 |
| Hiding versions that the tail supersedes | Each reader looks them up | 1 | The writer looks them up and stores the ordinal in the update | 0 |
| Round 2 | | 1 | | 1 |

The third row was easy to miss. At 800 updates a second nearly every barrier brings a new update, so
a cache of lookups would nearly always miss. Sending the lookup beside round 2 would also save the
round trip, but round 2 would then reveal the slot of a document that was just deleted. That buys
speed with leakage, so it was rejected. The chosen design costs each update one round trip.

These were decided by counting, before any code existed. The measurements are in the other entries.

## Paging

A page must be stable across merges, so it follows the keyed hash of the ID. The first idea was to
number slots in that order. Then a result's slot would reveal its hash approximately, and servers
could follow a document through every merge. So there are two numbers: the ordinal, in hash order,
which only gateways see, and the slot, which is random in each segment. The summary holds every
128th hash. From these fences the gateway computes which ordinals can be on the page, and fetches
only those IDs.
