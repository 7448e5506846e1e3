# `node remove` beside a hung disk stopped the cluster for good

Found by a model tester.

**How it showed.** One of three servers had a hung disk, and the admin removed a healthy follower. All updates stopped until the original
disk returned.

**Cause.** A server counted as caught up with a lag of 256 entries, although it stored none. The joint configuration then needed it, and
could commit nothing.

**Fix.** The leader first appends an empty entry, and enters the joint configuration only if a majority of the new voters stores it. Until
then the removal waits, and `node add` reverts it.

**What remains.** A disk that hangs between that entry and the next one has the old effect. `accept-loss` does not revert a joint
configuration: a server cannot tell whether the hung disk has stored it, so the reversal could create two majorities.

**Test.** `removal_waits_while_the_remaining_servers_lack_a_storing_majority` in `crates/sealdex-server/tests/log/membership.rs`.
