# Slow and failing owners

**Problem.** On [48 uneven machines](../../measurements/where-the-time-goes-partitioned.md), partitioning doubled the median, and the loss or the return of an owner stalled searches.

**Method.** `experiments/partitioning/measure_delays.py` on a 32-core EPYC: 40 servers, 8 gateways, 80,000 archive texts, and 3,000 searches a second, a quarter ranked. Relays make each round trip about 11 ms.
*Uneven* pauses four gateways for 10 to 40% of their time, for 15 ms on average. The builds had temporary timers and no LTO. Steps lasted 4 or 5 s, old and new alternated, and a tenth of the answers was checked. No request failed, and none was wrong.
On a machine with a load average of 200 the relays starved, and the figures meant nothing.

## Where the time goes

Medians in ms, before the change, from one run:

| | Even | Uneven | Even, 1,000 updates a second |
|---|--:|--:|--:|
| The search | 46 | 58 | 60 |
| Its wait for a batch, by subtraction | 2 | 3 | 4 |
| The barrier, which the rest overlaps | 13 | 13 | 22 |
| The hop to an owner and back | 11 | 12 | 14 |
| The owner's two rounds | 24 | 24 | 29 |
| The owner's wait for a batch, and the slowest of three owners, by subtraction | 9 | 19 | 13 |

- **A search takes three serial round trips and two waits for a batch.** Unpartitioned, it takes two and one. The barrier is hidden, and no prefetch missed.
- **Only 18% of the parts need the second round, but nearly all wait for it,** since a batch and a call each end with their last search.
- **Wrong guesses:** no owner caught up on the log, no hidden set missed its cache, no update was read from the servers, and no search waited for a permit. Snapshots took 4 ms at p99. With 10 million texts that may differ.
- **A paused owner was never hedged.** Silence needed four times the mean latency of a search, and searches kept going to a failed owner for up to 100 ms.

## The change

The acknowledgement of a prefetch serves as a ping, so an owner is avoided after three round trips of silence, and is used again once it passes a barrier. The searches that wait for it move at once.
A small search is hedged after twice the median of all owners, within a tenth of the searches. An owner with mostly late calls is avoided for 500 ms. A search keeps the owners of its prefetch.
These were measured only together.

| Step | Before: p50 / p99, ms | After |
|---|---|---|
| Even | 47 / 60, 47 / 64, 50 / 90* | 47 / 59, 47 / 70, 47 / 73* |
| Uneven | 59 / 149, 61 / 141, 69 / 152* | 55 / 124, 56 / 132, 63 / 142* |
| Even, 1,000 updates a second | 61 / 112 | **69 / 116** |
| Uneven, 500 updates a second | 138 / 251* | 88 / 182* |
| An owner is paused for 4 s: p99 of the worst second | 183 | 101 |
| It is killed; it returns | 86; 67 | 71; 64 |
| The same with 500 updates a second | 98; 142* | **122; 190*** |

\* The virtual CPUs waited 121 s for the host in that run before, and 34 s after, so those rows show little. In the worse run with updates, the barrier took 26 ms instead of 22; the change does not touch it.
On uneven gateways, 6% of the parts were hedged, and gateways used 5 to 10% more CPU. A coordinator that is paused itself sets the remaining p99.
With so few texts an owner loads at once, so the stall of a returning owner was not reproduced.
A campaign of 29 kills, pauses, partitions and slow links on 4 partitioned gateways checked 142,707 operations, and found no violation.

## Admission

On 48 machines whose hosts took processor time from them, killing one owner made the gateways refuse 9,025 searches with 429 under [admission by scheduling delay](../resources/overload.md#waiting-or-load).
With the fixed target of 500 ms for partitioned gateways, an earlier run had no failure. So that admission was reverted. The run was not repeated with the revert.
The probable cause, which was not measured: a paused virtual CPU or a busy runtime of large searches also delays the probe, and the target then falls to 100 ms during a failover.
A model reviewer had advised keeping it, because by calculation it did not explain the [lower goodput](../resources/refusal-rate.md#on-a-quiet-machine).

## Not built

| Option | Why not |
|---|---|
| A reply for each search as soon as its own rounds end | It would save most searches one of the three round trips, but needs about five times the messages between gateways, and shows the network how many rounds each search needed |
| Ending each search of an owner's batch early, with shared replies | By calculation, most calls still contain a search with two rounds |
| Choosing owners by their mean latency | Pauses raise a mean little, and the tail much |
