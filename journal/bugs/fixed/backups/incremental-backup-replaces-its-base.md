# An incremental backup replaced the full backup of its own chain

Found by a model tester.

`backup sunday.backup --since saturday.backup` exited with 0, and the remaining files restored 0 of 50 documents.

**Cause.** The command compared its output only with the direct base.

**Fix.** It also sends the manifest of the file that it would replace. The gateway refuses if that has a lower generation than the base, as every ancestor has.
Refusing any existing file was rejected, because next week's `monday.backup` rightly replaces this week's. Modification times cannot tell the two apart either.

**Cost.** An unrelated backup of a lower generation under the same key was refused too, until [backups had a chain ID](stale-file-blocks-incremental-backups.md).

**Test.** `incremental_backup_replaces_no_backup_of_its_own_chain`.
