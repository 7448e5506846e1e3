# `from:` misses an Exchange sender whose address the item has

A model tester found this.

**Symptom.** A sender has only an Exchange name, which the recipient table maps to an SMTP address. `to:` finds the item by that address and `from:` does not.
There is no warning. A test file of go-pst has such an item.

**Cause.** `find_address` in `mail/outlook.rs` does not look at the recipients.

**Fix.** A sender's Exchange name is mapped through the recipient table. If it stays unmapped and the transport headers name no sender, the item gets a warning, so that holds
on addresses cover it. Items that an earlier release stored are not read again.

**Test.** `test_sender_has_the_address_of_an_equal_recipient` in `tests/known_bugs/test_outlook_items.py`.
