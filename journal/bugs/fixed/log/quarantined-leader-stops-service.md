# No leader is accepted while the winners of elections are quarantined

Found by running the script of the unchecked parity fragments, which gave no verdict.

**How it shows.** Two of five servers have wrong fragments. `verify` repairs them, and `status` reports 2 tolerated losses. If the
leader and another server are then lost, the gateway can report no leader for 36 s, although the servers have elected one.

**Cause, from the logs.** `verify` quarantines both servers for 60 s. The gateway asks to replace a quarantined leader, and the other
quarantined server wins. Service resumed when the quarantine ended. Before `verify` checked parity, this fault caused no quarantine.

**Wrong guess.** The first run without a verdict was put down to the machine's load.

**Fix.** A gateway kept a dead leader rather than follow a quarantined one, and then deposed the new leader for its silence. It now
follows a quarantined server of a later term once its leader fails a call or is silent for 1 s. Every reply of a leader is verified anyway.

**Test.** `test_leader_is_elected_beside_two_quarantined_servers` in `tests/known_bugs/test_storage.py`.
