# One extra full backup made a weekday rotation fail in every later week

Found by a model tester, in the fix for [a backup that replaced its base](incremental-backup-replaces-its-base.md).

After a full backup on one Wednesday, `backup wednesday --since tuesday` got 400 each week, because a refusal never replaces the file.

**Cause.** The gateway compared only generations, not whether the replaced file is in the base's chain.

**Fix.** A full backup has a random chain ID in its manifest, which incremental backups inherit. Only a lower generation of the same chain is refused.

**Cost.** Format 4 has one more entry. Chains of earlier releases have no ID, so they count as one.

**Test.** `incremental_backup_replaces_a_backup_of_another_chain`.
