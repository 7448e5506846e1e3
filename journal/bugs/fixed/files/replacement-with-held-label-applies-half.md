# A replacement that adds a held label and drops a member ends half applied

A model tester found this.

**Symptom.** The upload got 409, yet the container had its new bytes and the label, and the dropped member stayed.

**Cause.** The labels reach the members before the split, but the check of the holds tested the members without them.

**Fix.** `check_surviving_members` tests each member with the added labels, so the upload is refused before it changes anything. Replace the file first, and then
add the label. Exempting such a member from the hold was rejected: a request can hold it between that check and the commit.

**Test.** `test_replacement_that_adds_a_held_label_and_drops_a_message_changes_nothing` in `tests/known_bugs/test_copied_containers.py`. The model in
`crates/sealdex-faults/src/containers/` no longer avoids the case.
