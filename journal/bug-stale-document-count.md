# An isolated gateway reports a stale `document_count`

Found by a model review. **This is still open.**

**How it shows.** During an outage, the status omits updates that the gateway has not seen, and does not mark the count as
stale.

**Cause.** The status falls back to the gateway's own state if its barrier fails.

**Fix to try.** Return null for the count then.

**Test.** `test_isolated_gateway_reports_no_stale_document_count` in `tests/known_bugs/test_storage.py`, marked as expected to
fail.
