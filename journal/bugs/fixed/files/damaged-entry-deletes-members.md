# A damaged entry of an archive deletes the members of its nested container

A model tester found this.

**Symptom.** They returned after a repair without their labels. Meanwhile the damaged entry had their text, and no wall.

**Cause.** The entry counted as one ordinary member, and the split as complete.

**Fix.** Stored members below an entry stay. The entry is quarantined and gets their labels as unverified ones, or is not stored
if one of them is deleted.

**Test.** `members_of_a_damaged_nested_archive_stay` in `crates/sealdex/tests/cli/sync_members/replacements.rs`.
