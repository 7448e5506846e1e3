# Small objects have few data fragments, and uploads wait for each other under load

**Problem.** On 40 servers, an update above 4 KB is stored in an object, which every other gateway reads. With 2,000 updates of texts a second, servers wrote
860 MB/s to their disks for 7 MB/s of text, and some gateways fell behind. A put of a text now writes two objects: a pack, and then its record.

**Changes.** The gains are calculated for 40 servers and 8 gateways. Neither was measured by itself.

| Change | Gain | Cost |
|---|---|---|
| An object has one data fragment for each disk block of its length, and at least two | A read of 4 to 8 KB needs 2 calls instead of 14, and the write 21 fsyncs instead of 33 | None on disk, where each fragment took a block anyway. The writer sends up to 160 KB for such an object |
| While uploads overlap, their groups start 0.5 ms apart for each server | At most 100 objects a second from a gateway, instead of up to one for each upload | Each of the two uploads of a put waits 10 ms on average. A single writer never waits |

**Rejected.**

- Leaving a small content in the update's object, for the seal to pack, saves one object. But the tail would grow from 4 to 10 KB a text, and seals of texts already take 13 to 22 s.
- Assigning the address before the upload would let both objects be written at once. That saves latency but no object.

## One group for both objects

The second rejection was wrong: writing both at once allows twice the interval at the same delay, which halves the objects. [The measurement](../../measurements/update-cost.md) has these changes only together.

| Change | Reason | Cost |
|---|---|---|
| A group assigns addresses, and writes its pack and its records concurrently, 1 ms apart for each server | Half the objects | None in latency |
| On 16 or more servers, updates above 1 KiB join groups that are already shared | Two thirds of the records went through the leader to every log. The log's bytes halved | A short text now waits for a group |
| The writer sends a group's records to the other gateways | A search waited for the running read of new updates, and then for its own | Up to 32 MiB of cache, and one copy for each gateway on the writer's link |

Not tried: rounds 8 ms apart instead of 5 on small clusters. By calculation they save a third of the log's CPU time, and cost a few concurrent writers a third of their throughput.
