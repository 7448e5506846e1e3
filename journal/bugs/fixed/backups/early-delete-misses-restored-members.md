# The deletion of a container that a restore had yet to store missed its members

Found by a model tester. It was in no release.

**How it showed.** While a restore from a store ran, a client deleted a mailbox of the backup that the cluster did not have yet. The reply was "Deleted 0 of 1 document".
The restore kept that deletion and omitted the mailbox, but stored all its 150 messages. An import did the same.

**Cause.** The job omitted only the documents whose own IDs were written since its start. The [refusal of changes](container-changes-during-restore.md) cannot know that an absent ID is a container's.

| Option | Objection |
|---|---|
| Refuse the delete if the ID has stored members | Each delete during an import needs a search, which shows servers that an update is a delete |
| Refuse each delete of an absent ID while an import is open | An interrupted import would fail the retries of ordinary deletes until it expires |
| Order the delete before the import, so that the mailbox returns | Linearizable, but the deletion of every other document lasts |
| **The job completes the deletion** | Members that were stored before the delete stay until the job reaches the container's line |

**Fix.** A member that an import stores late follows its container (`containers/late_members.rs`). An unconditional write of the container's ID counts as one of each member, so the job omits those.
Before it omits the container's line, it deletes the members that are stored. A publication with a container plans again once it has excluded other updates, because the tail would otherwise hide only the container.

**Test.** `delete_of_a_container_that_an_import_has_yet_to_store_includes_its_members`, for bulk imports, which restores use, and for batches.
`label_or_delete_of_a_container_just_before_a_publication_reaches_its_members` forces the delete between a plan and its publication.
The members then outlasted the reply until the job reached that line, which [a later fix](../updates/early-delete-leaves-members.md) ended.
