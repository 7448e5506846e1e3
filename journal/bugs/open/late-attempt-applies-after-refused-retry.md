# A delayed delete applies after its retry was refused

A model found this with a soak of partial faults, in which a document went missing twice. `c8abd800` has it too.

**Symptom.** A delete of a held document waits in a gateway with a slow link to the servers, and its client times out. The retry, with the same `Idempotency-Key`, gets 409 from another gateway.
The hold is then released, and the first attempt deletes the document. With a link of 2 Mbit/s during a compaction, 9 of 30 such documents were deleted, and none while the holds stayed.
It needs no slow link: a model tester lost 2 of 15 to a zone's partition of 15 s among divided gateways.

**Cause.** Only a commit records a key. A refusal leaves no trace, and an update goes on after its client has disconnected. By reading, a refusal by a wall or a precondition is no different.

**No fix was built.**

| Option | Cost |
|---|---|
| Commit each refusal of a keyed request | A command for each refusal, which servers see |
| Refuse an attempt that has waited for a second, if a hold or a wall has changed since its arrival | It omits preconditions, and a slow upload fails while rules change often |
| Stop an uncommitted update once its client has disconnected | A proxy can hide that, and clients that close their sending half would lose updates |

**Test.** `test_delayed_delete_does_not_apply_after_its_retry_was_refused` in `tests/known_bugs/test_late_attempts.py`.
