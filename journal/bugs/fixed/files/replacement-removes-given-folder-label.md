# A replacement removes a `folder:` label that a user gave to a message

A model tester found this.

**Symptom.** A user adds `folder:exhibits` to a message that has a Gmail label. The mailbox grows, and `add --sync` silently removes that
label. The previous release kept it.

**Cause.** `choose_labels` in `containers/plan.rs` takes every unprotected `folder:` label that the file lacks for a folder that the message
has left.

**Fix.** Only a message whose bytes or folders have changed loses such a label. Records do not say who gave one, so that message still loses
an unprotected `folder:` label of a user.

**Test.** `test_grown_mailbox_keeps_a_folder_label_that_a_user_gave` in `tests/known_bugs/test_replaced_members.py`.
