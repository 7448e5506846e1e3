# Outlook items are deduplicated wrongly

A model tester found this.

**Symptom.** Two appointments with one message ID count as copies despite different times and locations, so a production omits one. One message in ANSI and in
Unicode strings counts twice. So do two expanded copies of a forward whose attached messages have different creation times.

**Cause.** `hash_outlook_message` omits the properties of other classes than mail, and hashes the type and the bytes of each string. `Parent::attachment_hash`
has all bytes of an attached message.

**Proposed fix.** Give only mail a duplicate key, hash decoded strings, and use the duplicate key of an attached message.

**Test.** `test_appointments_at_different_times_are_no_copies`, `test_message_in_ansi_strings_is_a_copy` and
`test_expanded_forwards_are_copies_despite_creation_times` in `tests/known_bugs/test_outlook_items.py`.
