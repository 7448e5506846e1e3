# A new hold on over 50,000 documents blocks the restore from a store to a standby

A model tester found this.

**Symptom.** After the last restore of a standby, 40 of 80,000 documents are edited, and then all are put on hold. The
next restore from a store fails with 409, although no version was written under the hold. So does each rerun, and then
the restore of a file too, which passes if it comes first.

**Cause.** `create_exemptions` in `sealdex-client/src/holds/exemptions.rs` stores only 50,000 arbitrary versions of
those that the hold covers, unchanged ones included. The restore of a file has all in memory, but each part of a job
and each rerun reads the stored ones.

**Fix.** If the list does not fit, the plan reads the backup's manifests, and stores first the versions whose bodies the backup lacks. An unchanged
version needs no exemption. A list without a limit was rejected, because every server keeps each setting in memory.

**What remains.** A restore from a store gets 409 if over 50,000 newly held documents have changed, and so can the rerun of a failed restore of a file,
which has no manifest before its documents.

**Test.** `test_standby_restores_edits_that_precede_a_large_hold` in `tests/known_bugs/test_restore_limits.py`.
