# An earlier release's backup did not restore over its own held documents

Found by two model testers.

The documents were unchanged and reindexed, and a hold on `$500` covered one. The restore of the old backup got 409, and restored nothing.
Version 4 of the analyzer extended this to the backup that one takes for the upgrade.

**Cause.** The hold check compared the reindexed record with the outdated restored one, which lacks the term.

**Fix.** If content and name are equal and only the analysis violates a hold, the restored record takes the stored analysis, plus its own words and kept holds.
Allowing the outdated record was rejected, because its next analysis need not find the term again: this gateway may lack OCR.
If reindexing or a new hold intervenes before the publication, the part is built again.

**Cost.** Under any hold, a restore reads the stored version of each outdated document that it replaces. An import of an earlier export [still gets the 409](old-export-refused-by-hold-on-words.md).

**Test.** `released_backup_restores_over_a_file_that_is_held_by_a_reindexed_term`.
