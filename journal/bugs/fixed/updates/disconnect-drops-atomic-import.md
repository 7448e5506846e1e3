# A complete atomic import was refused after a half-close

**Found by** a model tester. With `nc -N` and unrelated imports running, 2 to 7 of 30 atomic imports got 503. A keyed atomic import from before the upgrade got 409 when it was retried after it.

**Cause.** Atomic imports [joined the fence of all imports](import-retry-on-another-path.md), with its rule that an import whose client has disconnected yields to every later one, and with another final command.

**Fix.** That rule exists because `sealdex import` divides a large input by the number of gateways, so that a rerun is no equal request. It never divides an atomic import, whose rerun is therefore recognized by
equality, like that of a batch. So the rule no longer applies to atomic imports. If the key of one is already in the log, it is also compared with a plain batch of its documents, as earlier releases logged it.
So is the first batch of a restricted import, whose retry then skips or applies the later batches under their earlier keys.

**What was rejected.** Refusing only if one of its documents was written since it arrived: the tail cannot show that after an unrelated bulk import or a seal, so the refusals would remain.

**Cost.** Like a batch, an abandoned atomic import may follow a different import of the same ID.

The retry of files that the gateway extracts [still gets 409](upload-retry-across-upgrade-is-refused.md).

**Tests.** `atomic_import_whose_client_has_closed_applies_unless_its_retry_has` and `retry_of_an_atomic_import_that_an_earlier_release_logged_as_a_batch_is_a_replay`; `retry_resumes_the_batches_that_an_earlier_release_logged`.
