# A lying leader can apply an update that it reported as refused

Found by a model review. **This is still open.**

**How it shows.** The client gets a definite error, such as 429, and the update applies anyway, at once or within 65,536
commands. The same holds for the removal of a server.

**Cause.** The leader holds an authentic proposal, and `log/proposals.rs` believes its refusal.

**Fix to try.** Report every refusal that the verified log does not confirm as an unknown outcome, or commit a command that
cancels the proposal first.

**Test.** `update_that_the_leader_reports_as_refused_does_not_apply` in
`crates/sealdex-client/src/tests/lying_log/rejections.rs`, marked `should_panic`.
