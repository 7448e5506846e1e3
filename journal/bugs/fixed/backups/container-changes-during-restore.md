# A change of a container missed the members that a restore stored later

Found by a model tester. It was in no release.

**How it showed.** A restore from a store had put a mailbox of 150 messages and some of its members into a new cluster. Each of these requests was acknowledged:

| Request | After the restore |
|---|---|
| Add a walled label to the mailbox | The walled person found 125 messages |
| Delete the mailbox | 98 messages existed |
| Delete a member before the mailbox had arrived | The mailbox had its bytes, with that message |

**Cause.** A change applies to the members that are stored. A restore keeps each write that follows its start, but these wrote nothing under the IDs that were still to come.
An import or the restore of a file has the same gap between its publications, and until its retry.

**Fix.** Those requests get 503 with the job's ID, while an import or a restore is open and the container is absent or lacks members. A restore from a store refuses them for every container, because the
backup may have members that a complete container lacks. Applying the change to later members would need a record of each label change and deletion, which the job does not have.

A container that had lost its bytes at first escaped this, because it lost its count of members with them. It now keeps the count. The deletion of an absent ID with `!/` is refused too.

**Test.** `container_cannot_change_while_an_import_may_store_a_part_of_it`. Without the fix it fails at its first refusal. Also `container_without_bytes_cannot_change_while_an_import_may_store_its_members`.
