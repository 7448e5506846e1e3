# A revoked key gets a reply from `/v1/import/buckets`

Found by a model tester. **This is still open.**

**How it shows.** A gateway that missed the revocation answers with 200. The reply has one byte of each ID's keyed hash.

**Cause.** The route is in the class of reads, which are assumed to run a barrier, and it runs none.

**Fix to try.** Run one.

**Test.** `test_isolated_gateway_refuses_import_buckets_to_a_revoked_key` in `tests/known_bugs/test_access.py`, marked as
expected to fail.
