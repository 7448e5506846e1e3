# The attachments of a signed Outlook message escape their wall

A model tester found this.

**Symptom.** A clear-signed item keeps its body and attachments in one attachment, `smime.p7m` (MS-OXOSMIME). Their text is indexed, but they are neither
compared nor expanded, so a walled key finds the copy of a walled file. There is no warning.

**Cause.** `flatten_attachments` descends only if `Format::may_be_message`. The entity has no mail headers, so it is detected as text, which the extraction then parses as MIME.

**Fix.** `list_parts` descends into any text that begins with MIME headers. The entity stays one attachment, which gets `unverified LABEL`.

**Test.** `test_attachment_of_a_signed_message_inherits_a_wall` in `tests/known_bugs/test_outlook_items.py`.
