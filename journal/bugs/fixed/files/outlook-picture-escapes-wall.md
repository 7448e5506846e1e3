# A picture that is attached to an Outlook item escapes its wall

A model tester found this.

**Symptom.** An attached scan with `PidTagAttachContentId` is not expanded and inherits no label, so a walled key downloads a walled scan in its message. Exchange
gives that property to ordinary attachments too, as in a test file of go-pst.

**Cause.** `is_picture` in `mail/outlook.rs` takes every image with a content ID for an inline one, and only removed attachments are hashed.

**Fix.** `list_parts` gives the fingerprints of every attachment, displayed or not. Such a picture still stays in its message, which then gets `unverified LABEL`.

**Test.** `test_attached_picture_with_a_content_id_inherits_a_wall` in `tests/known_bugs/test_outlook_items.py`.
