# The retry of a long import in batches put an ID's first line over its last

Found by a model tester. The third release has it too.

**How it showed.** A restricted writer imported for over 262,144 commands, and its gateway was killed. The command retried at once and exited with 0, but a document had the labels of its
first line. Labels and deletes that users had applied to early documents were undone too.

**Cause.** Each batch had its own request ID. The early ones had left the window and applied again, while the later ones were recognized and skipped.

**Fix.** A batch is now a step with the same record as [a publication](bulk-import-retry-applies-twice.md), so the latest one covers all earlier lines. A retry ignores a batch that readers refused.
Two attempts cannot both apply a batch: each checks for the other's after it has read the documents, and its guard covers the rest. Both paths now follow one progress, so a retry may take either.

| Rejected | Why |
|---|---|
| Log the record in a second command after each batch | A kill between the two leaves a batch that outlives the record before it |
| Apply a batch again if its predecessor applied later | The result is that of two whole imports, which still undoes the users' changes |

**What the fix broke at first.** A model tester found both. An attempt got 403, 409 or 400 for a user's change that followed the other attempt's batch, because a step's refusal was final;
it now looks for that batch first. And the key of an atomic import accepted a longer body, since a record covers only a prefix.

**Cost.** A keyed batch reads the window of request IDs twice instead of once. A retry no longer encodes the lines that it skips.

**Tests.** In `crates/sealdex-client/src/tests/resumed_imports.rs`: `retry_of_a_long_import_repeats_no_batch_that_the_log_has_forgotten`, `retry_skips_the_batches_that_a_concurrent_attempt_applies`,
`late_batch_is_not_refused_for_a_change_that_followed_its_retry`, `atomic_retry_with_further_lines_is_refused` and `batch_that_readers_refuse_is_neither_acknowledged_nor_taken_for_done`.
