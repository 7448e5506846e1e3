# A retried import omits a walled line in favor of a put that could not have replaced it

Found by a model tester, with a checker of concurrent writes under faults. **This is still open.** Commit `53fc523b` has it too.

**How it shows.** An admin imports a line with a walled label, and the gateway dies. A writer who is behind no wall puts that ID without the label. The retry with the same `Idempotency-Key` gets 200,
but the document has the put's content and no label, so walled people can read it. They never see the imported content. No order of the two requests explains this, because the put gets 403 on the imported version.

**Cause.** A retry [omits the line](../../../docs/jobs.md#what-a-retry-keeps) of an ID that a put has written, unless that put depended on the stored version. `depends_on_versions` in `update/conditional.rs` asks
`Restriction::is_empty`, which ignores the protected labels. So the put is logged as unconditional. The put of a walled caller is logged correctly.

**A fix that was not tried.** Log the replaced version of each put whose restriction has protected labels. Once a wall exists, a retry would then replace the concurrent puts of all such writers, which it keeps today.
An exact fix logs with the put that it was checked, and compares the protected labels of the line with those of the put.

**Test.** `test_retry_stores_a_line_that_a_concurrent_put_could_not_replace` in `tests/known_bugs/test_imports.py`, marked as expected to fail for a writer outside the wall.
