# A repeated restore omits a label that a partly restored container has gained

Found by a model tester.

**How it shows.** The first restore into a new cluster fails or is canceled after it has stored a mailbox and some of its members. An admin gives the mailbox a walled label, and runs the restore again.
The remaining members lack the label, so the wall does not hide them. A repeated import [behaved alike](repeated-import-omits-container-label.md).

**Cause.** An absent member takes the protected labels of its stored container only if the cluster has had the backup's documents, which is recorded at the end of a complete restore.
The [refusal of such a change](container-changes-during-restore.md) ends with the job.

| Option | Objection |
|---|---|
| Always copy the container's protected labels | A member from which an admin had removed such a label would regain it, depending on the order of the parts |
| Refuse the change until the container is complete | A container that an import left incomplete, or whose backup is damaged, could never be labeled or deleted |
| Copy only the labels that the backup's container lacks | Right, but the part with the member does not have that container. Not built |

**Fix.** The first option, unless the cluster was empty when the restore began. So a restore into a new cluster stays exact, and any other may hide a member too much, but not too little.

**Test.** `test_label_of_a_partly_restored_mailbox_reaches_its_other_members` in `tests/known_bugs/test_backups.py`, which was an expected failure before.
