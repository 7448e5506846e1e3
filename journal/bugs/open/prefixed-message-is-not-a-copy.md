# An EMLX copy of a message, or one with a BOM, escapes its wall and its deletion

A model tester found this. **Open.**

**Symptom.** `add --sync` stores such a copy of a walled or deleted message without a label or a warning, although it reads it as the same mail.

**Cause.** `hash_mime_message` and `compute_version_key` in `mail/identity.rs` strip only an envelope line. They give no key if the first line is not a header.

**Proposed fix.** Strip the BOM and apply `strip_emlx_framing` there, as the extraction does.

**Test.** `tests/known_bugs/test_prefixed_messages.py`, marked as expected to fail.
