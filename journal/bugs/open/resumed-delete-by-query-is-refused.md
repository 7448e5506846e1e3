# The retry of a delete by query is refused after a match has changed

Found by a model tester.

**How it shows.** A gateway crashes after the first batch of a delete by query. Someone deletes one of the remaining matches, or puts a
match. The retry with the same key then gets 409 `count_mismatch`, although the guarantees say that it skips such documents. The error
gives the number of deleted documents, and nothing is deleted wrongly.

**Cause.** `apply_batches` in `sealdex-client/src/update/by_query.rs` compares `expected_count` with the current matches on every
attempt.

**Test.** `test_retry_skips_matches_that_were_deleted_meanwhile` in `tests/known_bugs/test_resumed_deletes.py`, marked as expected to fail.
