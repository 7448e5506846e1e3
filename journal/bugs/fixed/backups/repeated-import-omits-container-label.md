# A repeated import omitted a label that a partly imported container had gained

Found by a model, by reading. It was in no release.

**How it showed.** An import of an export failed or was canceled after it had stored a mailbox and some of its members. The mailbox gained a walled label, and the remaining lines were imported. Those members lacked the label.

| Option | Objection |
|---|---|
| Copy the container's protected labels, [as a restore does](repeated-restore-omits-container-label.md) | A member from which an admin had removed one would regain it in a plain copy of a cluster, depending on the order of the lines |
| Refuse to label an incomplete container | Its stored members would stay outside the wall too |
| **The container records the labels that it gains** | One more field |

**Fix.** An imported member that the cluster lacks gets its container's `later_labels`. Exports and backups omit that field, so a copy stays exact, and a label change adds no content to a backup.
Removals are not recorded: a writer could otherwise remove a walled label that only absent members have.

**Test.** `imported_member_gets_the_labels_that_its_container_gained_without_it`, in bulk and in batches.
