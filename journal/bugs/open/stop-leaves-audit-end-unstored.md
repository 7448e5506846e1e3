# `audit read` misses records that are deleted after a graceful stop

A model tester found this. **Open.**

**Symptom.** `sealdex local` gets SIGTERM, or a gateway does 15 seconds into a loss of the majority. Its last records
are then deleted from the file, and `audit read` says "None is missing". The manual excepts only the last 10 seconds
before a crash.

**Cause.** `store_audit_state` stores the end of a chain only in the cluster, and `Gateway::serve` ignores its failure.
`sealdex local` stops the servers together with the gateways.

**Proposed fix.** Stop the gateways first. Mark a stored end as final, and report a chain without one as unverified.

`test_records_that_are_deleted_after_a_graceful_stop_are_reported` in `tests/known_bugs/test_audit_stop.py` is marked
as expected to fail.
