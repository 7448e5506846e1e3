# An unexpanded copy of a message shows its walled or deleted attachment

Found by a model tester.

**How it shows.** A mailbox is added with `--expand-attachments`, and one attachment gets a walled label or is deleted. Another mailbox with the same message is then added without that option.
Its copy contains the attachment, and a caller behind the wall finds it by the attachment's words.

**Cause.** A new member inherits only from an [equal document](../../../docs/guides/containers.md#members-in-other-files). The copy equals the message, which has neither the label nor the deletion. Its attachments are no documents, so they are not compared.

**Left to try.** Let an unexpanded message inherit the walled and held labels of every attachment of an equal one. For a deleted attachment, skipping the copy would also omit its message, so the copy would have to be expanded.

**Test.** `test_unexpanded_copy_does_not_show_a_walled_or_deleted_attachment` in `tests/known_bugs/test_families.py`, marked as expected to fail.
