# Two cut links stop a gateway that reaches a majority and its leader

Found by a model tester.

**How it shows.** The leader is cut off from follower A, and the gateway from follower B. The leader still commits, but every
request of that gateway fails.

**Cause.** The gateway applies a command only when a majority that it reaches has applied it (`log/barrier_state.rs`), and
nothing brings A up to date.

**Fix.** A follower that has heard no leader for 1 s fetches committed entries, or the snapshot, from another follower. That postpones no election,
and the status still counts it as lost.

**Rejected.** Relaying the confirmation of B, which the leader could forge. Another leader, since none reaches both the gateway and its majority.

**Test.** `test_gateway_that_reaches_a_majority_and_its_leader_serves` in `tests/known_bugs/test_storage.py`. `test_follower_that_is_cut_off_from_the_leader_gets_a_snapshot_from_a_peer` beside it.
