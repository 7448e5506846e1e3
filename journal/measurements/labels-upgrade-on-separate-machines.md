# 50 million labelled documents, before and after the upgrade

**The questions, written before the run.** The data takes about 700 GB, which one machine cannot hold, and the latency depends on round trips to 40 servers.

1. Does `day`, at 3,000 searches and 800 updates a second, keep the p99 of the fourth release on the same machines?
2. How long do searches fail while that cluster is upgraded, and what do they cost while the segments are rewritten?

The upgrade is one-way and the disks hold one copy, so the versions cannot alternate. Each runs three steps, with the network's floor measured beside them.
I expect equal latencies, 30 s of failed searches, and a rewrite of 10 minutes.
