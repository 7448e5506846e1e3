# Copies of an Outlook message count twice

A model tester found this.

**Symptom.** One message in ANSI and in Unicode strings counts twice. So do two expanded copies of a forward whose attached messages have different creation times.

**Cause.** `hash_outlook_message` hashes the type and the bytes of each string. `FamilyHash` has all bytes of an attached message.

**Proposed fix.** Hash decoded strings, and use the duplicate key of an attached message. That [changes the keys of stored mail](rewritten-message-is-not-a-duplicate.md).

**Test.** `test_message_in_ansi_strings_is_a_copy` and `test_expanded_forwards_are_copies_despite_creation_times` in `tests/known_bugs/test_outlook_items.py`.
