# A shared attachment puts a message into another matter

A model tester found this.

**Symptom.** An expanded attachment inherited the held label of an equal file. That matter's team read the subject and recipients
of an unrelated message, and a production had its family.

**Cause.** Every member inherited the label itself, although an attachment has the envelope of its message.

**Fix.** An attachment inherits `unverified LABEL`, unless its whole message equals a stored one.

**Test.** `no_form_of_a_walled_or_deleted_message_is_readable` in `crates/sealdex/tests/cli/sync_members/message_copies.rs` counts
the documents with the label itself.
