# An import that was sent again acknowledged a line that it had skipped

Found by a model tester. It came from the [progress of imports](bulk-import-retry-applies-twice.md).

**How it showed.** A keyed import got 400 for a line that would erase content, after it had stored later lines. Its caller sent it again with the same key and `replace=true`, as the message advises,
or after deleting that document. It got 200, and the line was never stored.

**Cause.** The progress took every line before a part for done. Only the content check knew that a part can be incomplete, and only for a line that would still erase something.

**Fix.** A line without content in an incomplete part fails the import, and the message asks for a new key. Storing the line would be wrong too, because it could replace a later line of its ID or a user's change.
A skipped line stops counting once a part includes a later line with content, so most retries meet no incomplete part.

**What the fix missed at first.** A model tester found both. A line with content counted as soon as it was read, although its batch could still be refused. And an attempt
omitted the lines of a concurrent attempt's incomplete part; it now fails.

**Cost.** The record has one bit for this, so [a valid retry can be refused](valid-import-retry-is-refused.md).

**Tests.** The end of `retry_accepts_a_line_without_content_only_if_an_earlier_attempt_has_stored_it`, `skipped_line_is_not_stored_by_a_later_line_that_was_only_read`
and `attempt_does_not_acknowledge_a_line_that_a_concurrent_one_has_skipped`.
