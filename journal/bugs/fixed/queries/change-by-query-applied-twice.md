# The retry of a change by query changed documents twice, and reported wrong counts

**Found by** two model testers. A gateway was killed after the first batch, another client wrote one of its documents, and the retry with the same key changed or deleted that document again.
After a lost reply, the retry reported 0 changes. After a count mismatch of the retry, the error did not mention the 2,000 deleted documents.

**Cause.** A step recorded how many documents it changed, but not which, and only the check of `expected_count` read that.

**Fix.** Matches are processed in the order of their hashes. Each step encrypts its range of hashes and its two counts into its request ID, with its fingerprint as the synthetic IV. Every attempt reads the other
attempts' steps after it has read a batch's documents, and skips their ranges. The guard makes that atomic, so two attempts that run at once are covered too. Replies and errors add the other attempts' counts.

A single cursor would not do: a refused batch is divided, and its parts apply in any order. An undivided step also says that all lower hashes are done, so a retry needs only the last steps to be in the window.
Skipping every document written since the first step would need a history of writes, which a seal discards.

**Cost.** Each change by query with a key scans the deduplication window once. A range has 52 bits of each end, so a retry skips a match that shares those with the end of a range: about 2^-52 for each match and end.
Steps of an earlier release are not recognized, so such a delete gets a count mismatch.

**Tests.** `attempts_of_a_change_by_query_change_each_document_once` and `retry_of_a_change_by_query_reports_the_counts_of_the_request`. `change_by_query_spans_batches_and_skips_hidden_documents` expected the count of 0, and now expects 4,500.
