# Where the time goes with segment format 9

**The questions, written before the run.** On 40 servers and 8 gateways, [`d5e956bc`](where-the-time-goes.md) imported 5,000,000 texts in 282 s and refused 8 to 53% of 6,000 searches a second
beside 2,000 text updates a second. One machine cannot hold 15 million texts, and never showed those refusals.

1. Does the new code sustain that load, also with a quarter of the searches ranked and faceted (T1)?
2. What do the import, the stored bytes (T5), the bytes of a search (T2), the share that servers intersect (T3) and a gateway's memory (T4) come to?
3. How do they grow from 5 million texts to the most that the machines hold, about 15 million?
4. At what load does it fail, and why?

I expect an import of 5 million in about 130 s, 45 KB stored and 1 KB of gateway memory for each text, 8 KB a search, and a limit near 20,000 searches a second from the gateways' CPU.
