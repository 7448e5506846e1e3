# An EMLX copy of a message, or one with a BOM, escapes its wall and its deletion

A model tester found this.

**Symptom.** `add --sync` stores such a copy of a walled or deleted message without a label or a warning, although it reads it as the same mail.

**Cause.** `hash_mime_message` and `compute_version_key` in `mail/identity.rs` strip only an envelope line. They give no key if the first line is not a header.

**Fix.** `unwrap_message` gives the bytes that the extraction reads, also of a message in UTF-16. The keys, the hashes and the parts of a file include theirs.
Such a file that is already stored gets its keys when it is stored again.

**Test.** `tests/known_bugs/test_prefixed_messages.py`, and `wrapped_message_has_the_keys_of_the_plain_one` in `mail/identity.rs`.
