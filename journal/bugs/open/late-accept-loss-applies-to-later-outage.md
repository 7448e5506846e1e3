# An `accept-loss` that waited in a paused gateway accepts a later outage

A model tester found this.

**Symptom.** `POST /v1/accept-loss` waits in a paused gateway with its connection open, and its retry succeeds elsewhere. The gateway resumes in a later
outage, in which the servers wait because one disk may be old. The first attempt ends that wait, and an acknowledged delete is undone. `sealdex node
accept-loss` closes its first connection, which cancels the attempt.

**Cause.** The route has the class `Monitoring`, so it has no `Attempt`, and nothing checks for a pause since its arrival.

**Proposed fix.** Compare the arrival's `long_pause_count` with the present one just before `Request::AcceptLoss` is sent.

**Test.** `test_paused_gateway_accepts_no_later_loss` in `tests/known_bugs/test_lying_servers.py`.
