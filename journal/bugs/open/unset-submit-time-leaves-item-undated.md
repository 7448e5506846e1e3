# An unset submit time leaves an Outlook item undated

A model tester found this.

**Symptom.** An item whose `PidTagClientSubmitTime` is 0 or 4501-01-01, Outlook's value for no date, has no date and no warning, although it has a
delivery time. A search or a hold by `date:` misses it.

**Cause.** `find_number` in `mail/outlook.rs` returns the first time that is present, and `Output::add_date` drops an invalid one silently.

**Proposed fix.** Date the item by its first valid time, without changing the member's ID.

**Test.** `test_delivery_time_replaces_an_unset_submit_time` in `tests/known_bugs/test_outlook_items.py`.
