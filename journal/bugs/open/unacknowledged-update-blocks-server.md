# A server refuses the leader for an update that was never acknowledged

Found by a model tester.

**How it shows.** Two servers of three apply a put that no gateway sees. One loses that write, the other is down, and the cluster resumes
correctly on the gateways' heads. The returning server refuses the leader, and counts as lost until an admin runs `sealdex node accept-loss`.

**Cause.** `log/applied` protects every applied update, because a server does not learn which ones were acknowledged.

**Why it stays.** Following the leader would be right within the [claim](../../../crates/sealdex-server/src/log/recovery/decision.rs). But if a gateway's disk
was old too, this server has the last copy, and its refusal is the only sign. A gateway could let the server rejoin if none of its
deposited heads is missing from the log. That was analyzed and not built: deposits lag by up to 7 s, so an acknowledged update whose gateway
restarted on an old disk leaves exactly the same evidence, and the server would erase its last copy without an admin.

**Its disk.** The refusing server's state does not advance, so it collects nothing. It also kept accepting fragments: 670 MB against 36 MB on
the others after 3 minutes. It now refuses new files.

**Test.** `test_server_with_an_unacknowledged_update_rejoins` in `tests/known_bugs/test_storage.py`, marked as expected to fail.
