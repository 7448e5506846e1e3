# A first expansion deletes an attachment whose duplicate was deleted

A model tester found this.

**Symptom.** Two archives have one message, and a user deletes the second, whose attachments were expanded. A first
`add --sync --expand-attachments` of the other keeps the message, but deletes its attachment and the original bytes.

**Cause.** `match_attachments` found no stored attachment, and so took it for new content, to which the deletion of a copy applies.

**Fix.** No such deletion applies to an attachment of a message that is stored whole. It still inherits the labels of its copies. After `finalize`, the expanded
message records that it was whole, so that a split which is interrupted before the attachment still stores it.

**Test.** `test_renamed_message_keeps_its_attachment_after_a_duplicate_is_deleted` in `tests/known_bugs/test_displaced_members.py`, and
`interrupted_first_expansion_keeps_an_attachment_whose_duplicate_was_deleted` in `crates/sealdex-client/src/tests/container_histories.rs`.
