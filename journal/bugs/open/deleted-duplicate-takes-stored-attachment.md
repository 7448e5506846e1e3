# A replacement deletes a stored attachment whose duplicate was deleted

A model tester found this. **Open.**

**Symptom.** Two archives have one message with expanded attachments, and a user deletes the second archive. The message gets another name in the
first. `add --sync` keeps the message, but deletes its attachment and the original bytes. A first expansion by `add --sync --expand-attachments` does
the same.

**Cause.** `match_attachments` in `containers/matching/mod.rs` finds no stored attachment under the new key, so `is_same_content` is false, and the
deletion of the copy applies.

**Proposed fix.** An attachment of a message that the container has had is no new content.

**Test.** `test_renamed_message_keeps_its_attachment_after_a_duplicate_is_deleted` in `tests/known_bugs/test_displaced_members.py`, marked as
expected to fail.
