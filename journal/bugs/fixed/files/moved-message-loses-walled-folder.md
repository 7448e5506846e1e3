# A message of a renamed mailbox loses its walled folder

A model tester found this.

**Symptom.** An upload replaces an archive whose mailbox has another path, and in which a message has left the walled `folder:legal`. The
message loses that label, and walled callers read it. Under the same path it keeps the label.

**Cause.** `choose_labels` in `containers/plan.rs` copies no folder label from `placement.sources`, not even a protected one.

**Fix.** It copies the protected ones.

**Test.** `test_message_of_a_renamed_mailbox_keeps_its_walled_folder` in `tests/known_bugs/test_replaced_members.py`.
