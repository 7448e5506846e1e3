# A picture that is attached to an Outlook item escapes its wall

A model tester found this.

**Symptom.** An attached scan with `PidTagAttachContentId` is not expanded and inherits no label, so a walled key downloads a walled scan in its message. Exchange
gives that property to ordinary attachments too, as in a test file of go-pst.

**Cause.** `is_picture` in `mail/outlook.rs` takes every image with a content ID for an inline one, and only removed attachments are hashed.

**Proposed fix.** Hash every attachment. Keep a picture in its message only if a body refers to its content ID, or the attachment is marked as hidden.

**Test.** `test_attached_picture_with_a_content_id_inherits_a_wall` in `tests/known_bugs/test_outlook_items.py`.
