# Parts that end by themselves, and owners by latency

**Problem.** On [40 servers and 8 gateways](../../measurements/where-the-time-goes-at-the-tail.md), the median search of `c8abd800` waited for two batches and two rounds, although most need one round.
On healthy gateways the slowest 3% waited for one owner whose host took 3 of its 8 cores. That owner also set the capacity, while the others were up to a quarter idle.

## The changes

| Change | Why it needs no new message |
|---|---|
| A part ends with its own last reply. One without an operation waits for no server | It concerns only the owner's batch |
| Searches that may need probes get a call of their own | The coordinator knows from its plan whether two terms are not resident. A search that needs the second round in one part gains nothing from the others, so the prediction need not be by part |
| A division draws each owner's cost from its recent round trips. The other owner takes over gradually, from 1.6 to 4 times its latency | The acknowledgment of a prefetch is the sample. An unused owner is pinged ten times a second |
| A large task is hedged after three times its fastest part, or 1 s, within a budget of its own | |

Servers get the same operations as before. The network between gateways sees roughly how many searches of a batch have two terms that are not resident, which the servers see for each search.

## What each gains

On the [second cluster](../../measurements/where-the-time-goes-at-the-tail.md#the-second-run), at 6,000 searches a second. Temporary switches (`experiments/partitioning/search-switches.patch`) changed every 4 s within one run.
A cell has the medians of each second's p50 and p99, in ms, over 6 to 17 seconds. **Differences below about 2 and 10 ms are noise.**

| | Round trip of 2 ms, with updates | The same, later, with slower seals | 11 ms, no updates, two steps |
|---|--:|--:|--:|
| None of the changes | 27.9 / 56 | 33.3 / 63 | 60.9 / 90, 60.0 / 83 |
| All, as first built | 26.8 / 60 | 33.0 / 74 | |
| without the separate call | 26.4 / 66 | | |
| without closer batches of parts | 25.7 / 51 | 30.2 / 67 | |
| without the choice by latency | 24.4 / 55 | | |
| without early hedges of large tasks | 26.4 / 57 | | |
| **As kept:** no closer batches, and a stronger preference | | 30.7 / 61 | 53.0 / 85, 50.9 / 77 |
| without the separate call | | | 60.2 / 90, 59.1 / 85 |
| with closer batches | | | 51.8 / 80, 49.4 / 76 |
| Also tried: hedging 8% of the servers' calls instead of 2% | 26.2 / 58 | | |
| barriers twice as often | 30.1 / 65 | | |
| half as often | | 30.0 / 62 | 53.2 / 80, 52.2 / 76 |
| hedging owners after 1.4 medians instead of 2 | 29.8 / 58 | | |
| all request threads always active | | 34.0 / 61 | |

- **The separate call saves one round trip of the median,** and little of the p99, which the searches with probes set. At 2 ms it is lost in the noise.
- **Closer batches of parts were a wrong guess.** They saved 1 ms at 11 ms and cost as much at 2: each further message costs more than the wait that it saves. They were removed.
- **The choice by latency gains nothing on even machines,** and its first form, which moved searches from equal latency on, may have cost 2 ms. At the limit it left every gateway 1.1 to 1.6 cores idle, where `c8abd800` had left 1.1 to 2.2 on other machines.
  With 20 busy loops on one gateway it did not lower the p99 (96 without, 101 with), which that gateway's own searches set.
- **The hedges of large tasks** showed no gain here. They stay because such a task otherwise waits without end for an owner that answers only pings.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| A reply `pending`, and a second call for the searches with probes | It needs a new cluster version, and saves no more than the prediction |
| Owners answer on the snapshot before the barrier, and the coordinator subtracts what was deleted since | It saves the call after the barrier, 3 ms of 39. Subtracting needs every match and its facets; asking again only after a hit would show the network that a search matched a deleted document |
| The coordinator starts the servers' round | Tokens and residency come from the owner's index |
| Always the fastest owner | All coordinators would move at once, and back |
