# A lying leader and a lagging follower give a stale read

Found by a model review. **It has no fix within the availability promise.**

**How it shows.** A Rust client, or a gateway that the writer does not reach within 50 ms, gets a search result with a deleted
document. It appeared in 10 of 480 test runs.

**Cause.** A barrier accepts any majority. The liar and an honest follower that lags are one, and only the exchange of heads
between gateways shows the newer state (`log/barrier.rs`).

**Why.** Of three servers, the liar and A acknowledge a delete while B is cut off. The reader then reaches the liar and B, and not A or the writer.
It receives the same messages as in a run without the delete in which A has crashed, where it must answer. Quorums that intersect in an honest
server need 3f + 1 servers for f faults, so three would tolerate none. An exchange of heads between Rust clients would only narrow the case.

**Test.** `lying_leader_and_lagging_follower_cannot_hide_an_update_from_a_rust_client` in
`crates/sealdex-client/src/tests/lying_log/forks.rs`, marked `should_panic`.
