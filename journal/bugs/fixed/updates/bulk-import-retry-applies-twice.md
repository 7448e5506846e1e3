# The retry of a bulk import stored its published parts again

Found by a model tester. The third release has it too.

**How it showed.** During `sealdex import`, a user labeled one imported document and deleted another. The gateway was killed, and the command retried with the same
`Idempotency-Key`. It exited with 0, the label was gone, and the deleted document was back.

**Cause.** A publication was an anonymous step, so a retry could not tell what an earlier attempt had published. Its own seal then ordered the later updates before it.

**Fix.** A publication logs its buckets, the number of input lines so far and their digest in its request ID, as a step of a change by query does. A retry drops those lines as it reads them, however
it divides its input, and gets 409 if its digest differs there. A part that another attempt publishes later is omitted at the publication, whose compare-and-swap makes that exact. If that attempt ended
its chunk at another line, this one fails, and the next retry knows the part from its start. Restores take the same path.

**What was rejected.** Keeping the progress in the setting of recent imports: it would outlast the window of request IDs, but no command writes both it and the catalog, so a kill between them would repeat or lose a part.

**Wrong guesses.** That a retry takes the same path. A tester created the first wall between two attempts, so that the retry went in checked batches. Another let the first batch apply only after the retry had chosen to publish in bulk. Batches now
[log the same record](long-batch-import-retry-restores-first-line.md). The first version let a keyless equal import adopt a retry that had skipped parts, and so keep a version that it had to replace.

**Cost.** A keyed import reads the window of request IDs once for each publication or batch.

**Tests.** `crates/sealdex-client/src/tests/resumed_imports.rs`, and `crates/sealdex-gateway/tests/http/resumed_imports.rs` for the change of path.
