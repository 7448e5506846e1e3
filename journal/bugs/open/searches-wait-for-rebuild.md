# Searches fail while a minority that has all replicas of a segment is down

Found by a model review. **This is still open.**

**How it shows.** With 7 or more servers, the three replicas of a segment are a minority. While they are down, searches get 503 until a gateway has rebuilt the segment from its run's records:
11 s in small runs, and 102 s [at 50,000,000 documents](../../decisions/storage/bulk-transfers.md#rebuilds). No answer is wrong and nothing is lost.
An [interim segment](../../decisions/storage/interim-segments.md) shortens that for keyword searches in texts.

**Cause.** A result needs every segment, and a segment has three replicas in a cluster of any size.

**Fixes that exist, and were not built.** To outlast any minority, a segment needs a replica on more than half of the servers, so each server would hold half of the index, however many there are.
A gateway could scan the run's records for each search instead, which is most of the work of the rebuild. With zones, the three replicas are never all in one.

**At size.** After the loss of 19 of 40 servers with 12 segments, [searches failed for 105 s](../../measurements/where-the-time-goes-at-the-tail.md#upgrade-faults-and-background-work).
Repairs then filled a disk, and updates failed for 38 s, probably because an object needed all 21 remaining servers. That part has no test.

**Test.** `search_succeeds_while_a_minority_with_all_replicas_is_down` in `crates/sealdex-client/src/tests/races.rs`, marked as expected to fail.
`nine_servers_rebuild_a_segment_whose_replicas_are_all_destroyed` shows the recovery.
