# One slow server or gateway stopped all updates

Found by a model tester, and in a model's run with six million texts on 40 servers.

**How it showed.** With one server or one gateway at 20 Mbit/s, or during a key rotation, a seal took 28 to 79 s. The tail filled, and updates got 429 on every gateway.

**Cause.** The cluster had one seal at a time, which its gateway kept for as long as it renewed the session. A seal above a million pairs built a segment, behind merges for threads and
memory, and waited for the slowest of its three replicas. The next seal was then larger still.

**Fix.** A large seal needs only objects, and has its own threads. If it omits its segment, a merge builds that later. Another gateway seals beside an overdue seal. A segment's upload ends soon after its second
replica. [The decision](../../../decisions/updates/seals-without-waits.md) has the measurements.

**Tests.** `crates/sealdex-client/src/tests/slow_seals.rs`, `hedged_seals_equal_the_model` in `tests/model.rs`, the simulation in `indexer/seal_schedule/tests.rs`, and
`slow_server_is_left_to_repair_and_gets_nothing_of_the_next_segment` in `crates/sealdex-storage/tests/storage/segments.rs`.
