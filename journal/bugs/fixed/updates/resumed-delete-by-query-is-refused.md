# The retry of a delete by query is refused after a match has changed

Found by a model tester.

**How it shows.** A gateway crashes after the first batch of a delete by query. Someone deletes one of the remaining matches, or puts a
match. The retry with the same key then gets 409 `count_mismatch`, although the guarantees say that it skips such documents. The error
gives the number of deleted documents, and nothing is deleted wrongly.

**Cause.** `apply_batches` in `sealdex-client/src/update/by_query.rs` compared `expected_count` with the current matches on every
attempt.

**Fix.** Once a batch has applied, a retry also continues if the deleted documents and the matches that it would still delete number at
most `expected_count`. Dropping the check on a retry would be simpler, but a retry does not skip the matches that an import or a label
change has added, and so could delete any number of documents that nobody has counted. Such a retry still gets `count_mismatch`, as does
one before the first batch.

**Tests.** `retry_of_a_delete_by_query_skips_written_matches_and_never_exceeds_the_expected_count`, and
`test_retry_skips_matches_that_were_deleted_meanwhile` in `tests/known_bugs/test_resumed_deletes.py`.
