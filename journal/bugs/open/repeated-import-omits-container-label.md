# A repeated import omits a label that a partly imported container has gained

Found by a model, by reading. No test has it.

An import of an export fails or is canceled after it has stored a mailbox and some of its members. The mailbox gains a walled label, and the import runs again. The remaining members lack the label.
A restore [copies a stored container's protected labels](../fixed/backups/repeated-restore-omits-container-label.md) to its absent members, and an import does not.
