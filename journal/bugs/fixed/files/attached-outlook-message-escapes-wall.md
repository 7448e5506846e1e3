# A message that is forwarded as an attachment in Outlook escapes its wall

A model tester found this.

**Symptom.** The attached copy of a walled item inherits no label if any property of the store differs, such as its creation time. A walled key finds it.

**Cause.** `split_outlook_item` builds an MSG file of all the copy's properties, and `find_origin` compares that file's SHA-256.

**Fix.** An attached message has the fingerprints of any other, among them its duplicate key.

**Test.** `test_attached_message_with_its_own_creation_time_inherits_a_wall` in `tests/known_bugs/test_outlook_items.py`.
