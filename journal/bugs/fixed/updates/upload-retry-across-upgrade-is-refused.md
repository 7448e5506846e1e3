# The retry of an upload gets 409 across an upgrade

Found by a model tester. **It is now the rule:** a retry that a release cannot resume is refused. A file is uploaded with an `Idempotency-Key`, the gateways are upgraded, and the retry gets 409. It applies nothing.

**Cause.** Earlier releases hashed their own extracted text into the fingerprint. A record keeps only that text's tokens, and this release extracts another text.
It hashes only what the request gave, so a later upgrade will not have this fault.

**Why no fix exists.** Take one run in which the key was logged for this file, and one in which it was logged for another file. The first needs 200, and the second needs 409, since a 200
would acknowledge a file that is not stored. They differ only in the fingerprint, which needs the earlier text. Shipping the earlier parsers would not give it either, since it depends on the
tesseract of that time. The stored document is no evidence: it may have been deleted since in the first run, or stored under another key in the second. So the gateway gives the answer that loses nothing.

**Test.** `retry_of_the_batches_that_an_earlier_release_logged_is_refused`.
