# Another form of a walled or deleted message is readable

A model tester found this.

**Symptom.** A second delivery, a forward, a saved EML file of an expanded message and a copy in an attached ZIP file inherited
neither the walled label nor the deletion.

**Cause.** The rules for copies compared only the bytes as stored, and a key that includes `Received`. An attached message was
hashed without its own attachments.

**Fix.** [One set of fingerprints](../../../decisions/files/fingerprints.md) is recorded for a stored message, and looked up for a
new one and for each file in it.

**Test.** `no_form_of_a_walled_or_deleted_message_is_readable` in `crates/sealdex/tests/cli/sync_members/message_copies.rs`.
