# One follower's repair sessions make uploads, imports and backups fail

A model tester found this.

**Symptom.** While a follower proposes `OpenSession(Repair)` about 1,000 times a second, every upload, import and backup gets 429. No server has a failed
check, and `status --check` passes.

**Cause.** `open_session` in `state/sessions.rs` compares the number of all sessions with `MAX_SESSIONS`, and repair sessions have no limit. By reading,
`compact` also waits without a timeout for a repair session that its server keeps renewing.

**Proposed fix.** Count only users' sessions against the limit. Let the leader bound the number and the age of each server's repair sessions, and name a
server that exceeds them.

**Test.** `test_uploads_succeed_while_a_follower_opens_repair_sessions` in `tests/known_bugs/test_lying_servers.py`.
