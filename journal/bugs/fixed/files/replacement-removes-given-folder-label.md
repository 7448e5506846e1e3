# A replacement removes a `folder:` label that a user gave to a message

A model tester found this.

**Symptom.** A user adds `folder:exhibits` to a message that has a Gmail label. The mailbox grows, and `add --sync` silently removes that
label. The previous release kept it.

**Cause.** `choose_labels` in `containers/plan.rs` takes every unprotected `folder:` label that the file lacks for a folder that the message
has left.

**Fix.** A member [records the `folder:` labels that requests gave it](../../../decisions/files/container-history.md), and keeps them. One that was given before `finalize` stays
only while the message's bytes and folders are unchanged.

**Test.** `test_grown_mailbox_keeps_a_folder_label_that_a_user_gave` in `tests/known_bugs/test_replaced_members.py`, and
`test_refiled_message_keeps_a_folder_label_that_a_user_gave` in `tests/known_bugs/test_displaced_members.py`.
