# Where the time goes with partitioned gateways

**The questions, written before the run.** One machine has no round trips between gateways, and cannot give 40 servers a disk each.

1. What does the hop between gateways add to the p99 and the CPU time of 6,000 searches a second (T1), and what does each gateway then hold (T4)?
2. [The last run](where-the-time-goes-format-9.md) refused searches above 12,000 a second, spent 18 to 24 server cores on 2,000 updates a second, and took 4.6 times its limit to import. What is left of each?
3. What do users see when the leader, an owner and a zone fail at that load (T7)?

I expect the hop to add 15 ms at p99, a gateway to hold a third of what it did, the limit to be near 20,000 searches a second, and an import of 10 million texts in 300 s.
