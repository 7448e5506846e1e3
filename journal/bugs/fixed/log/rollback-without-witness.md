# An old disk undoes acknowledged updates while everyone who knows of them is down

Found by a model review. A model tester then showed that two partitions suffice, with every gateway running.

**How it shows.** One server of three misses a delete. A second returns with a disk from before it, the third is down, and the
gateway starts with an empty data directory. The two servers elect a leader and serve the deleted document. In one of two runs
it stayed so after the intact server returned.

**Cause.** A rollback is detected only by a server or gateway that knows of the lost entries. Without one, this state equals a
majority that restarts normally, which was promised to serve.

**Wrong guess: that the stale period has no fix.** Take the run in which the delete was never sent and the second server merely restarted. The two running
servers and the gateway have the same files in both runs, and must serve in that one. That holds only under our own promise.

**Fix.** The promise is withdrawn: the servers [wait for evidence](../../../decisions/log/recovery-evidence.md).

**Fix of the overwrite.** A server notes its last applied change in `log/applied`, within about 20 ms and without an fsync. It refuses
a leader whose entries or snapshot replace that change, keeps its log, logs the loss, and shows as a fault in the status. An admin can accept the loss.

**What failed.** Noting every applied entry: a server then refused a leader that lacked only the empty entries of forgotten terms.
Write counts alone do not work, because the old disk soon passes the count that the intact server knows.

**Limits.** A snapshot is compared only within the window of digests. A server that missed the removal of a forged command, and then needs a
snapshot, takes that for a loss too.

**Test.** `test_delete_survives_old_disk_while_its_witnesses_are_down` in `tests/known_bugs/test_storage.py`, `old_disk_waits_for_the_gateway_that_has_acknowledged_a_deletion` in
`crates/sealdex/tests/cluster/old_disks.rs`, and `intact_server_keeps_the_updates_that_the_leader_lacks_until_the_operator_agrees` in `crates/sealdex-server/tests/log/rejoin.rs`.
