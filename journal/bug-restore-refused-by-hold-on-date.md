# A restore fails instead of keeping a date label that a hold selects

Found by a model tester. **This is still open.**

**How it shows.** A document gains `date:2002-08-31` after a backup, and a hold selects `date:2002`. The restore gets 409.

**Cause.** `drives/protection.rs` collects only terms, not dates, as protected labels.

**Fix to try.** Protect each label whose date a hold's range contains.

**Test.** `test_restore_keeps_a_date_label_that_a_hold_selects` in `tests/known_bugs/test_backups.py`, marked as expected to
fail.
