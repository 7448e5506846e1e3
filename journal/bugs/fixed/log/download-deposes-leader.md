# A gateway that had fallen behind deposed the leader

Found by a model review, and probably seen by a model tester during `verify` on 40 servers.

**Symptom.** A gateway logged "the missing commands exceed ... bytes", and asked the servers for another leader.

**Cause.** The audit takes that reply for silence, unless a download is in progress. Only a download in chunks counted as one, although
a smaller backlog arrives in one reply. And the 60 s of a download ran from the first attempt that had ever failed, however long ago,
and however steadily the chunks came.

**Fix.** A download begins when the leader names a backlog, and ends with any verified reply to it. An attempt that follows 20 s without
one begins a new download. A leader cannot exploit that, because 10 s without an attempt count as silence. Until an attempt fails, each
chunk from a follower restarts the 60 s.

**Test.** The tests of `log/download_state.rs` in `sealdex-replica`.
