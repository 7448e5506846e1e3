# A restore reported a hold as released although its backup had that hold

Found by a model tester.

**How it showed.** A hold was released and placed again with the same name and query. The next restore in a standby warned only of the release, and an admin who acted on that freed held documents.

**Cause.** The restore skipped the new hold, because the standby's old one has its name and query, and then found the old one's tombstone.

**Fix.** A stored hold that stands for one of the backup gets no such warning. It gets it from the first backup that has neither.

**Test.** `hold_that_was_placed_again_is_not_reported_as_released`.
