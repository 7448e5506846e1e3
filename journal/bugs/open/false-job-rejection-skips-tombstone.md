# A leader's false `JobChanged` lets a restore revive a revoked key

A model tester found this.

**Symptom.** During a revocation, the leader drops the proposal of the setting `tombstones/N` and answers `JobChanged`. The revocation gets 200. A restore
of an earlier backup then installs the key without a warning, and its old secret works. By reading, groups, providers, rules and holds are the same.

**Cause.** [An earlier fix](../fixed/log/false-rejection-passes-for-success.md) confirms `Superseded` and `RequestIdReused` in the verified chain, but not
`JobChanged`, which the client also converts to `Error::Superseded`. `extend_bucket` in `tombstones.rs` takes that error for another attempt's success.

**Proposed fix.** In `confirm_refusal`, accept `JobChanged` only if the replica shows that the proposal's job has ended or advanced. Let `extend_bucket`
check that the request has applied.

**Test.** `test_revoked_key_stays_revoked_after_a_false_rejection` in `tests/known_bugs/test_lying_servers.py`.
