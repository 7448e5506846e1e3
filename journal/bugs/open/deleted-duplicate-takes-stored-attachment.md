# A first expansion deletes an attachment whose duplicate was deleted

A model tester found this.

**Symptom.** Two archives have one message, and a user deletes the second, whose attachments were expanded. A first
`add --sync --expand-attachments` of the other keeps the message, but deletes its attachment and the original bytes.

**Cause.** `match_attachments` in `containers/matching/mod.rs` finds no stored attachment, so `is_same_content` is false, and the deletion of the
copy applies. The same happened to the stored attachment of a renamed message, which now counts as the same content.

**Proposed fix.** An attachment of a message that the container has had is no new content. It must still inherit the labels of its copies, which
the same flag now prevents.

**Test.** `test_renamed_message_keeps_its_attachment_after_a_duplicate_is_deleted` in `tests/known_bugs/test_displaced_members.py`, marked as
expected to fail for a first expansion.
