# Parts that end by themselves, and owners by latency

**Problem.** On [40 servers and 8 gateways](../../measurements/where-the-time-goes-at-the-tail.md), the median search of `c8abd800` waited for two batches and two rounds, although most need one round.
On healthy gateways the slowest 3% waited for one owner whose host took 3 of its 8 cores. That owner also set the capacity, while the others were up to a quarter idle.

## The changes

| Change | Why it needs no new message |
|---|---|
| A part ends with its own last reply. One without an operation waits for no server | It concerns only the owner's batch |
| Searches that may need probes get a call of their own | The coordinator knows from its plan whether two terms are not resident. A search that needs the second round in one part gains nothing from the others, so the prediction need not be by part |
| The wait between batches of parts follows the servers that they call, and grows with the batch | |
| A division draws each owner's cost from its recent round trips. The other owner takes over gradually, from equal latency to 2.6 times | The acknowledgment of a prefetch is the sample. An unused owner is pinged ten times a second |
| A large task is hedged after three times its fastest part, or 1 s, within a budget of its own | |

Servers get the same operations as before. The network between gateways sees roughly how many searches of a batch have two terms that are not resident, which the servers see for each search.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| A reply `pending`, and a second call for the searches with probes | It needs a new cluster version, and saves no more than the prediction |
| Owners answer on the snapshot before the barrier, and the coordinator subtracts what was deleted since | It saves the call after the barrier, 3 ms of 39. Subtracting needs every match and its facets; asking again only after a hit would show the network that a search matched a deleted document |
| The coordinator starts the servers' round | Tokens and residency come from the owner's index |
| Always the fastest owner | All coordinators would move at once, and back |
