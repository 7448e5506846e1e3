# The copy of an Outlook message in 8-bit strings escapes its wall

A model tester found this.

**Symptom.** Another custodian's PST file has a walled message in 8-bit strings, as an ANSI file stores it. That copy inherits no label, and a walled key finds it.

**Cause.** `write_properties` in `pst/item.rs` hashes the type and the bytes of each string into the member's key, by which `find_origin` finds equal members.

**Fix.** Both have the same version key, a hash of the message ID and the minute of sending, so the copy gets `unverified LABEL`.

**Test.** `test_message_in_ansi_strings_inherits_a_wall` in `tests/known_bugs/test_outlook_items.py`.
