# The removal of a walled label from one copy ends its inheritance from all

A model tester found this.

**Symptom.** An admin removes the label from one of two equal members, and that member later leaves its archive. The only stored equal is walled, but
`add --sync` stores a further copy without the label. The manual excepts only a stored copy without one.

**Cause.** `remove_labels` in `update/member_entries.rs` removes the hash from the entries that all equal members share.

**Fix.** From cluster version 11, an entry marks the labels that several equal members have had. When a member leaves, those that a removal
has ended are recorded again, as unverified ones. [Decision](../../../decisions/files/inherited-labels.md).

**Test.** `test_copy_inherits_while_all_stored_equals_are_walled` in `tests/known_bugs/test_replaced_members.py`.
