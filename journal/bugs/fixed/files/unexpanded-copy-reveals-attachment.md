# An unexpanded copy of a message shows its walled or deleted attachment

Found by a model tester.

**How it shows.** A mailbox is added with `--expand-attachments`, and one attachment gets a walled label or is deleted. Another mailbox with the same message is then added without that option.
Its copy contains the attachment, and a caller behind the wall finds it by the attachment's words.

**Cause.** A new member inherits only from an [equal document](../../../../docs/guides/containers.md#members-in-other-files). The copy equals the message, which has neither the label nor the deletion. Its attachments are no documents, so they are not compared.

**Fix.** The split reports the SHA-256 of each attachment that remains in a message, and the rules for copies apply to each. So they also cover a forward, and a message in a ZIP file.

| The attachment equals | A member | An EML or MSG file |
|---|---|---|
| a walled or held document | gets `unverified LABEL`, which walls and holds match but no grant | is refused, and the error names `--expand-attachments` |
| a deleted document, with `--sync` | is replaced by an empty member whose warning says how to store the rest | likewise |

| Rejected | Why |
|---|---|
| Inherit the label itself | Anyone can attach a file, and the label would grant its team another message |
| Expand only that message | Every later split, and the comparison of held members, would have to repeat that decision |
| Record the attachments' labels under the key of their message | It misses a forward, and the removal of a label from one of two attachments would remove both |

**Tests.** `test_unexpanded_copy_does_not_show_a_walled_or_deleted_attachment` and the two that follow it in `tests/known_bugs/test_families.py`.
