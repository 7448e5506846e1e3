# A restore job that got 429 runs, if the leader's refusal was false

A model tester found this.

**Symptom.** The leader applies the creation of a restore job, and answers `Overloaded`. `POST /v1/restore-jobs` gets 429, which says that nothing applied.
The restore then replaces newer versions and revives deleted documents. A key rotation also starts after its 429, and by reading so does `upgrade finalize`.

**Cause.** These commands are proposed as `Maintenance`, and `cancel_proposal` in `log/cancellation.rs` makes only the refusals of requests final.

**Fix.** `Maintenance::needs_cancellation` gives the creation of a background job, `RotateKey` and `SetClusterVersion` a `cancellation_id`. Their
refusal then counts only once the chain excludes them, and a command that has applied gets 200.

**Test.** `test_restore_job_that_the_leader_falsely_refuses_gets_no_429` in `tests/known_bugs/test_lying_servers.py`.
Also `rotation_that_the_leader_applies_and_refuses_succeeds`.
