# One hung disk keeps a healthy majority from electing a leader

Found by a model tester.

**How it shows.** All servers stop while the leader has an entry that nobody else has. They restart, and its disk hangs. Nothing is
served until the disk resumes.

**Cause.** A side effect of requiring the longest log without a time limit. A server was exempt only after a write had failed, but it
never campaigns during an fsync. It also counted peers that cannot store a vote, or have not verified their log, toward its quorum, so cut links alone had the same effect.

**Fix.** A write that has run for 5 s counts as failed in the report, and only peers that can vote count toward that quorum. The heads of the
gateways then replace that log, as for a server that is down.

**Test.** `server_with_a_hung_disk_reports_that_it_cannot_campaign` in `crates/sealdex-server/src/log/tests.rs`.
