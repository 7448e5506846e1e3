# One follower's repair sessions make uploads, imports and backups fail

A model tester found this.

**Symptom.** While a follower proposes `OpenSession(Repair)` about 1,000 times a second, every upload, import and backup gets 429. No server has a failed
check, and `status --check` passes.

**Cause.** `open_session` in `state/sessions.rs` compares the number of all sessions with `MAX_SESSIONS`, and repair sessions have no limit. By reading,
`compact` also waits without a timeout for a repair session that its server keeps renewing.

**Fix.** The leader allows each server 16 repair sessions, and logs one that asks for more. No server can renew or close another's. Renewals of repairs no
longer count as elapsed time, with which a follower could expire the sessions of imports and conditional updates. `compact` closes a repair's session
after 60 seconds. The state machine is unchanged, so this holds before `finalize`. The rate of a server's proposals is still unbounded, and `status` does
not name the server.

**Test.** `test_uploads_succeed_while_a_follower_opens_repair_sessions` in `tests/known_bugs/test_lying_servers.py`.
Also `server_has_few_repair_sessions_and_cannot_close_those_of_another`, `renewals_of_a_repair_expire_no_other_session` and
`compaction_purges_the_copy_of_a_running_repair`.
