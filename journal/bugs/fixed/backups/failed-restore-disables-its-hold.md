# After a failed restore, its hold did not protect later versions from a restore

Found by a model tester, in the fix for [a backup's own hold](backup-blocked-by-its-own-hold.md).

A truncated backup installed its hold and failed. A user stored a new version under that hold. The next restore replaced it, with status 200.

**Cause.** Two markers exempted the hold as a whole until some restore finished, whenever the replaced version was written.

**Fix.** Before a restore places holds, it lists the stored versions that they cover, by a hash of ID and content. Only those are exempt.
The list is in an encrypted setting until a restore of those holds has published, so that a rerun works. Comparing a run's catalog version
with that of the hold was rejected: a merge mixes earlier and later versions, and records have no log index.

**Cost.** A restore that places holds reads each record that they cover once more; an empty cluster has none. Servers see those reads and the setting's padded size.
The setting keeps 50,000 versions, so a rerun gets 409 if it must replace another.

**Test.** `hold_of_a_failed_restore_protects_a_version_that_is_written_under_it`.
