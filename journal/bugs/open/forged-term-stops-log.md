# One server that breaks the Raft protocol can stop the log

Found by a model review. **This is still open.**

**How it shows.** A member sends a follower a heartbeat with the term 2^64 - 1, although it has won no election. The follower stores that term, and refuses every honest leader from then on.
By the code, a forged snapshot or configuration can also fork the log, so that gateways refuse it. No gateway accepts a false result, and the remedy is a restore.

**Cause.** Raft trusts its members: a leader shows no proof of its votes, and a snapshot none of its commit.

**A fix exists, and was not built.** It is a consensus protocol that tolerates lying members, which allows fewer than a third of the servers to fail instead of any minority. A bound on the growth of a term would stop only this message.

**Test.** `heartbeat_with_the_highest_term_does_not_stop_the_log` in `crates/sealdex-server/src/log/tests.rs`, marked as expected to fail. It drives one follower. No test shows the fork.
