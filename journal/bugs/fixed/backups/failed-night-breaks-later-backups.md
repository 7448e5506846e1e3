# After one failed night, the later weekday backups could not be restored

Found by a model tester.

**How it showed.** Wednesday's backup failed, which kept last week's file. Thursday to Saturday built on that and exited with 0, but their restore stored 0 of 14 documents.

**Cause.** The old file's own bases were overwritten by then. Thursday omitted a version that only they had: that of a document whose label was added and removed again.

**Fix.** The command also sends the manifests of the backups beside the base that were written after it. One of a lower generation may have replaced a file that the base needs,
so the new backup omits only the versions that it has too. The result restores with the old bases and with the new files.

Failing instead was rejected: the rest of the week would have no backup, and a harmless extra full backup in the directory would stop the nightly ones.

**Cost.** Such a backup is larger. The command lists the base's directory, so it cannot notice a replaced base in another one.

**Test.** `backup_after_a_failed_night_restores_with_the_remaining_files`.
