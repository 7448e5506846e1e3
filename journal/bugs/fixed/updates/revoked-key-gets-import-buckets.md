# A revoked key got a reply from `/v1/import/buckets`

Found by a model tester.

**How it showed.** A gateway that had missed the revocation answered with 200. The reply has one byte of each ID's keyed hash.

**Cause.** The route is in the class of reads, whose caller is checked again after their barrier, and it ran none.

**Fix.** It runs one. The only other reads without a barrier are status and metrics, which must answer in an outage.

**Cost.** One round trip to the servers for each request.

**Test.** `test_isolated_gateway_refuses_import_buckets_to_a_revoked_key` in `tests/known_bugs/test_access.py`.
