# The retry of a valid import can be refused

Found by a model tester. It is the cost of [another fix](resent-import-omits-skipped-line.md). Nothing is lost, and the third release refused such an input outright.

**How it shows.** An input has a line that would erase content, a later line with content for that ID, and any other line without content. If the import is interrupted between the first two,
its retry gets 400 and the advice to use a new key.

**Cause.** A part's record has one bit for "a line was skipped". The retry cannot tell which line that was, so it doubts each one without content.

**Fix.** The progress of [the import's job](../../../decisions/updates/durable-jobs.md) lists the skipped lines.

**Test.** `retry_succeeds_if_a_line_with_content_follows_the_skipped_one`.
