# Where the time goes at the tail

**The questions, written before the first load.** One machine has neither the round trips nor the cores of 40 servers and 8 divided gateways.

1. In which stage do the typical search and the slowest 1% of `c8abd800` wait, at 6,000 searches and 2,000 updates a second?
2. What refuses searches above 13,000 a second while a third of the gateways' cores is idle?

I expect the median to be three round trips, the tail to come from seals, and the refusals from the permits of large searches.
