# Permits of large searches

**Problem.** With 12.5 million texts, gateways [refused searches above 12,000 a second](../../measurements/where-the-time-goes-format-9.md) while 27% of their cores were idle.
The guess was the limit of 32 large searches, which are held while they wait for servers. That load came from one API key, so its limit of 16 would have bound first.

**Changes.** A search takes 1 to 16 permits, one for each 131,072 estimated candidates, and the limits are 16 times as high. So the largest searches are bounded as before, and up to 16 times as many
of the cheapest may wait for servers or owners. A nested proximity, a trace and a query of over 64 terms always take 16. The threads of large searches now take and return the permits;
before, a permit was also held during two waits for the busy threads of small searches.

Rejected by reasoning: a permit that is held only while a search is polled does not cover the tasks that it spawns, and one that grows with a search's age admits a whole burst of the largest.

**Measurement.** `experiments/partitioning/measure_partitioning.py 0,SCALE=7:single` at `f2c18ee3`, on a quiet 32-core EPYC: 512 concurrent searches on one gateway, with estimates and the limit of probes scaled to 25 million texts.
53% of the searches were large.

| Permits | Searches a second, three alternated runs |
|---|---|
| As before | 27,389, 27,741, 28,971 |
| Taken on the threads of large searches | 27,888, 27,865, 29,802 |
| That, and weighted | 27,383, 28,590, 30,113 |

**The differences are within the noise, and the refusals were not reproduced.** On one machine a search hardly waits, so this shows only that the changes cost nothing.
The guess is therefore unconfirmed. Another candidate is the gateway's admission, which lowers its limit for every slow request, whatever that waited for.
The weights stay because a partitioned search holds its permits for all round trips to its owners.
