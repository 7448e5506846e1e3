# Panics and endless failures are silent

Found by a model review, by reading. No input that panics is known.

**Symptom.** After a panic, a process went on without the task: no more seals, or 429 for every batched search, while `/health` passed.
The log file had no line. A panic in a job had no backoff, error or expiry, one in a request no audit record, and one in a load was
reported as 503. A build that always failed was repeated each second, and a document that could not be indexed again every 2 s, without its ID anywhere.

**Cause.** Every spawn dropped its `JoinHandle`, and each loop had its own retry, or none.

**Fix.** [One spawn function, and one table of failures](../../../decisions/resources/panics.md).

**Tests.** Those in `sealdex-transport/src/panics.rs` and `sealdex-client/src/task_failures.rs`, `panic_is_a_failed_attempt`,
`panicked_load_is_an_internal_error_and_can_be_repeated`, `document_whose_reindexing_fails_is_named_in_the_status_until_it_succeeds`
and `backup_waits_for_a_store_that_is_unmounted_during_its_plan`.
