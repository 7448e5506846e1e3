# The removal of a walled label from one copy ends its inheritance from all

A model tester found this. **Open.**

**Symptom.** An admin removes the label from one of two equal members, and that member later leaves its archive. The only stored equal is walled, but
`add --sync` stores a further copy without the label. The manual excepts only a stored copy without one.

**Cause.** `remove_labels` in `update/member_entries.rs` removes the hash from the entries that all equal members share.

**Proposed fix.** Keep the hash while another equal member has the label, and rely on `has_public_copy`.

**Test.** `test_copy_inherits_while_all_stored_equals_are_walled` in `tests/known_bugs/test_replaced_members.py`, marked as expected to fail.
