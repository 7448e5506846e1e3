# Repairs made the leader of a bare majority hand over

Found by a model tester, with 21 of 40 servers up.

**Symptom.** The leader handed over as "slow", and no leader kept a majority for 17 s.

**Cause.** It took the latency of its own background work for a fault, and handed over although every commit needed it anyway.

**Fix.** A slow leader throttles that work first, and waits 3 s for the effect. It stays unless the others have a quorum without it.

**Test.** `slow_leader_of_a_bare_majority_keeps_leadership` in `crates/sealdex/tests/cluster/leadership.rs`. No test covers the wait.
