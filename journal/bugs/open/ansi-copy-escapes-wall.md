# The copy of an Outlook message in 8-bit strings escapes its wall

A model tester found this.

**Symptom.** Another custodian's PST file has a walled message in 8-bit strings, as an ANSI file stores it. That copy inherits no label, and a walled key finds it.

**Cause.** `write_properties` in `pst/item.rs` hashes the type and the bytes of each string into the member's key, by which `find_origin` finds equal members.

**Proposed fix.** Also compare members by a duplicate key of [decoded strings](outlook-copies-are-miscounted.md). Their IDs must not change.

**Test.** `test_message_in_ansi_strings_inherits_a_wall` in `tests/known_bugs/test_outlook_items.py`.
