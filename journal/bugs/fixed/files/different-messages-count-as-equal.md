# Different messages count as equal, and equal ones as different

A model tester found this.

**Symptom.** Deduplication merged Outlook items that differ in a Bcc row, and appointments with one message ID. It kept copies
with a header such as `X-It'S` apart. A deleted `MSG-0000000000000001.eml` suppressed another message of that name.

**Cause.** The duplicate key omitted the recipient table and accepted any class, and header names had too few characters. Any name
that ends in 16 hexadecimal digits counted as the identity of a message.

**Fix.** Blind recipients without a list are hashed, only mail has a key, and RFC 5322 names are accepted. Only a day and a hash
make such a name. Stored records keep their keys, so a later copy of such a message counts separately.

**Test.** The tests of `mail/identity.rs`, and `test_appointments_at_different_times_are_no_copies` in
`tests/known_bugs/test_outlook_items.py`.
