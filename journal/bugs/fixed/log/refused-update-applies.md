# A lying leader applied an update that it had reported as refused

Found by a model review.

**How it showed.** The client got a definite error, such as 429, and the update applied anyway, at once or within 65,536
commands. The same held for a setting and for the removal of a server.

**Cause.** The leader holds an authentic proposal, and `log/proposals.rs` believed its refusal.

**Fix.** Each command of a request has a random cancellation ID, and the log rejects the command once a gateway's command has that ID.
After a refusal, the client reads the verified chain. If the command is there, it is acknowledged. If the chain does not exclude it, the client
commits a `Noop` with the ID, and only then reports the refusal. If that fails too, it reports 504. This replaces the
[closing of the upload's session](../../../decisions/log/ambiguous-rejections.md), which decided only one kind of rejection after a lost reply.

**Wrong guesses.** That every honest refusal would become 504. A full queue and a full tail still accept the `Noop`, and a command that was never sent needs none:
the client checks the tail in its replica, and after an unconfirmed refusal it probes with a `Noop` before it sends a request's command.
The first version canceled a step by reusing its request ID. That ID has a nonce of only 12 bits, so one retry in 4,096 would have got 409.

**Cost.** 17 bytes for each command, a read barrier for each refusal, and one more commit unless the conflict is permanent. The updates that
reach the leader just as a majority's disks fill, or just as it loses its majority, get 504 instead of 503.

**Tests.** `update_that_the_leader_applies_and_reports_as_refused_is_acknowledged`, `leader_cannot_apply_a_command_after_its_refusal`,
`refusal_that_the_log_does_not_confirm_has_an_unknown_outcome` and `rejection_after_a_lost_reply_is_definite`, in
`crates/sealdex-client/src/tests/lying_log/rejections.rs`.
