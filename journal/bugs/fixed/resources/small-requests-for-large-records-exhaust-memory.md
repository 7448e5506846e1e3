# Small requests for a large record exhausted a gateway's memory

A model tester found this.

**Symptom.** 128 concurrent changes of one label, for a CSV file with 800,000 distinct values, took a gateway above 4 GiB with a budget of 2, without a 429.

**Cause.** A request was charged for its JSON, but read, decoded and rebuilt the stored record. Gets, deletes and conditional puts did likewise. Once that was bounded, the same load still reached 4 GiB after 40 s:
each seal made a run without a segment of the new version, and the gateway indexed those outside its budget, faster than they were merged.

**Fix.** [Records are charged where they are read](../../../decisions/resources/record-memory.md), the indexing of such runs waits for memory, and their merges do not wait for it.

**Tests.** `tests/known_bugs/test_route_limits.py`, and `records_wait_once_their_account_and_the_overdraft_are_taken` and `runs_without_a_segment_are_merged_while_the_snapshot_is_behind` in `sealdex-client`.
