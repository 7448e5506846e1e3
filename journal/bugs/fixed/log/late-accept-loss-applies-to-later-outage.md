# An `accept-loss` that waited in a paused gateway accepts a later outage

A model tester found this.

**Symptom.** `POST /v1/accept-loss` waits in a paused gateway with its connection open, and its retry succeeds elsewhere. The gateway resumes in a later
outage, in which the servers wait because one disk may be old. The first attempt ends that wait, and an acknowledged delete is undone. `sealdex node
accept-loss` closes its first connection, which cancels the attempt.

**Cause.** The route has the class `Monitoring`, so it has no `Attempt`, and nothing checks for a pause since its arrival.

**Fix.** `Recovery::accept_loss` fails with 503 if the process paused for 2 seconds during the call, or resumed less than 5 seconds before it. The check
does not use the request's arrival, because a gateway that cannot read the log serves this route too, and has no arrivals. A request that a proxy holds
is not recognized.

**Test.** `test_paused_gateway_accepts_no_later_loss` in `tests/known_bugs/test_lying_servers.py`.
