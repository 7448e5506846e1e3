# A leader's false `JobChanged` lets a restore revive a revoked key

A model tester found this.

**Symptom.** During a revocation, the leader drops the proposal of the setting `tombstones/N` and answers `JobChanged`. The revocation gets 200. A restore
of an earlier backup then installs the key without a warning, and its old secret works. By reading, groups, providers, rules and holds are the same.

**Cause.** [An earlier fix](false-rejection-passes-for-success.md) confirms `Superseded` and `RequestIdReused` in the verified chain, but not
`JobChanged`, which the client also converts to `Error::Superseded`. `extend_bucket` in `tombstones.rs` takes that error for another attempt's success.

**Fix.** `confirm_earlier_request` classifies every rejection, so a new one does not compile until it says whether callers take it for another command's
success. `JobChanged` counts only if the verified chain shows that the job has ended or advanced. Otherwise the request gets 504.

**Test.** `test_revoked_key_stays_revoked_after_a_false_rejection` in `tests/known_bugs/test_lying_servers.py`.
Also `step_does_not_count_as_superseded_on_the_word_of_the_leader`.
