# A restore failed instead of keeping a date label that a hold selects

Found by a model tester.

**How it shows.** A document gains `date:2002-08-31` after a backup, and a hold selects `date:2002`. The restore gets 409.

**Cause.** `drives/protection.rs` collected only terms, not dates, as protected labels.

**Fix and test.** A restore keeps the date labels through which a wall or a hold matches, as part of
[the protection of walled periods](writer-relabels-out-of-walled-period.md).
