# A lying leader can apply an update that it reported as refused

Found by a model review. **This is still open.**

**How it shows.** The client gets a definite error, such as 429, and the update applies anyway, at once or within 65,536
commands. The same holds for the removal of a server.

**Cause.** The leader holds an authentic proposal, and `log/proposals.rs` believes its refusal.

**Options.** A conflict or a closed session can be checked in the verified log, but a liar can choose another refusal. A command that cancels the
proposal cannot commit in just those cases in which an honest leader refuses: a full queue, full disks or a lost majority. The client cannot tell
these from the lie, so every such refusal would have to become 504, "may have applied". That ends the definite errors of honest clusters, and
has not been built.

**Test.** `update_that_the_leader_reports_as_refused_does_not_apply` in
`crates/sealdex-client/src/tests/lying_log/rejections.rs`, marked `should_panic`.
