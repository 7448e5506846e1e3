# One rewrite in each purge deadline

**Problem.** A run was due after three eighths to a half of the deadline, so under any updates the index was rewritten 2.3 times a day. At 100 million texts that is
2,600 texts a second. All figures are calculated.

A document may be deleted just after its run was built, and the rewrite takes time. So the period must be somewhat shorter than the deadline.

| Option | Rewrites in 24 hours | The runs of one import are due within |
|---|--:|--:|
| After 3/8 to 1/2 of the deadline, by shard | 2.3 | 3 hours |
| After 1/2 to 7/8, by shard | 1.5 | 9 hours |
| At a fixed time for each shard, every 21 hours | 1.14, but also just after a routine merge | 21 hours |
| **At the last of two fixed times in 21 hours that is early enough** | 1.14 | 10.5 hours |

The remaining three hours are for the seal, the queue of merges and an outage of the gateways; before, that was twelve. A deadline under six hours keeps half of its time
for those, and so still has two rewrites.
