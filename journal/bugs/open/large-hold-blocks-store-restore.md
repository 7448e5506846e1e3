# A new hold on over 50,000 documents blocks the restore from a store to a standby

A model tester found this. **Open.**

**Symptom.** After the last restore of a standby, 40 of 80,000 documents are edited, and then all are put on hold. The
next restore from a store fails with 409, although no version was written under the hold. So does each rerun, and then
the restore of a file too, which passes if it comes first.

**Cause.** `create_exemptions` in `sealdex-client/src/holds/exemptions.rs` stores only 50,000 arbitrary versions of
those that the hold covers, unchanged ones included. The restore of a file has all in memory, but each part of a job
and each rerun reads the stored ones.

**Proposed fix.** Store the list without a limit, or exempt the versions that were sealed before the hold was placed.

`test_standby_restores_edits_that_precede_a_large_hold` in `tests/known_bugs/test_restore_limits.py` is marked as
expected to fail.
