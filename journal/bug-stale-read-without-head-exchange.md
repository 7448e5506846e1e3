# A lying leader and a lagging follower give a stale read

Found by a model review. **This is still open.**

**How it shows.** A Rust client, or a gateway that the writer does not reach within 50 ms, gets a search result with a deleted
document. It appeared in 10 of 480 test runs.

**Cause.** A barrier accepts any majority. The liar and an honest follower that lags are one, and only the exchange of heads
between gateways shows the newer state (`log/barrier.rs`).

**Fix to try.** Let Rust clients exchange heads too, or require quorums that intersect in an honest server, which costs
availability.

**Test.** `lying_leader_and_lagging_follower_cannot_hide_an_update_from_a_rust_client` in
`crates/sealdex-client/src/tests/lying_log/forks.rs`, marked `should_panic`.
