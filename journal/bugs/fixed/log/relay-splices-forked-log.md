# Relayed entries continue a forked log

Found by a model tester.

**How it shows.** The only server with updates that an old disk has undone is paused, and then reaches a follower before the leader. It appends
the entries of the other branch to its own, and logs no loss.

**Cause.** A side effect of [relaying entries](two-cut-links-stop-gateway.md). The peer named the entry that the asker had reported as the
previous one, so the logs always seemed to match.

**Fix.** The peer names its own entry at that index, or sends its snapshot.

**Test.** `relayed_entries_do_not_continue_a_forked_log` in `crates/sealdex-server/src/log/tests.rs`.
