# An import's automatic retry revived a deleted document

Found by a model tester.

**How it showed.** A pause, a clock jump or a new wall made the gateway answer 503 before the first publication. `sealdex import` retried,
exited with 0, and a document that was deleted meanwhile was back.

**Cause.** The gateway discarded a job without steps after every error but 504, and with it the record of the writes since its start.

**Fix.** A job is discarded only after an error that clients do not retry.

**Test.** `test_retry_after_a_definite_error_keeps_a_delete` in `tests/known_bugs/test_job_histories.py`.
