# A replacement returns a `folder:` label that an admin removed

A model tester found this.

**Symptom.** An admin removes a `folder:` label from a message, so that a grant of it omits the message. The mailbox grows, `add --sync`
adds the label again, and the grant shows the message. The previous release left it removed.

**Cause.** `choose_labels` in `containers/plan.rs` adds every folder of the file that the member lacks.

**Fix.** A message with unchanged bytes gets a folder only if it has left another, or if that one is protected.

**Test.** `test_grown_mailbox_does_not_return_a_removed_folder_label` in `tests/known_bugs/test_displaced_members.py`.
