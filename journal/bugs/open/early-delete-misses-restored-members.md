# The deletion of a container that a restore has yet to store misses its members

Found by a model tester, in one run.

**How it shows.** While a restore from a store runs, a client deletes a mailbox of the backup that the cluster does not have yet. The reply is "Deleted 0 of 1 document".
The restore keeps that deletion and omits the mailbox, but stores all its 150 messages. No order of the two requests gives that state.

**Cause.** The job omits the documents whose own IDs were written since its start. The [refusal of changes](../fixed/backups/container-changes-during-restore.md) cannot know that an absent ID is a container's.

**A fix** would omit each member whose container was deleted since the start, and delete those that are stored already. The job's record of sealed writes does not tell a deletion from a put. Not built, and no test has it.
