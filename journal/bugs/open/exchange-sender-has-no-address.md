# `from:` misses an Exchange sender whose address the item has

A model tester found this.

**Symptom.** A sender has only an Exchange name, which the recipient table maps to an SMTP address. `to:` finds the item by that address and `from:` does not.
There is no warning. A test file of go-pst has such an item.

**Cause.** `find_address` in `mail/outlook.rs` does not look at the recipients.

**Proposed fix.** Map Exchange names through the recipient table, and warn if a sender keeps only such a name.

**Test.** `test_sender_has_the_address_of_an_equal_recipient` in `tests/known_bugs/test_outlook_items.py`.
