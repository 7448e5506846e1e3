# An isolated gateway reports a stale `document_count`

Found by a model review.

**How it shows.** During an outage, the status omits updates that the gateway has not seen, and does not mark the count as
stale.

**Cause.** The status falls back to the gateway's own state if its barrier fails.

**Fix.** The count is null without a leader, and while the snapshot is too busy to count the latest updates.

**Test.** `test_isolated_gateway_reports_no_stale_document_count` in `tests/known_bugs/test_storage.py`.
