# A renumbered member regains a label of its container that an admin removed

A model tester found this.

**Symptom.** An admin removes `matter:1` from one member of an archive with that label, so that a grant of it omits the member. The next version
renumbers the entries. The content gets the label again and the grant shows it, while the new entry with its former name lacks the label.

**Cause.** `describe_member` in `containers/plan.rs` counts only labels that a member has beyond those of its container. One with fewer is not
distinguished, and takes the ID of its name.

**Fix.** A member that lacks a label of its container keeps its ID, like one with an inherited wall.

**Test.** `test_renumbered_member_does_not_regain_a_removed_label` in `tests/known_bugs/test_replaced_members.py`.
