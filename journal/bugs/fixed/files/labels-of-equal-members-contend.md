# Label changes of equal members conflict

A model tester found this.

**Symptom.** Giving each of 3,000 equal members its own label took 42 s, against 1 s for distinct ones.

**Cause.** All shared one entry, which each change rewrote and guarded.

**Fix.** From cluster version 11, their own labels are spread over 256 entries by the hash of the ID, and an update writes only
the entries that change.

**Test.** `equal_members_write_their_labels_into_different_entries` in `update/member_entries.rs`.
