# A copy of an edited walled member gets no label

A model tester found this.

**Symptom.** A walled member is edited, and the archive keeps its former bytes under another name. The edit gets `unverified client:acme`. `add
--sync` then stores a copy of it, in another archive or as a file, without any label.

**Cause.** `hash_own` in `update/member_entries.rs` records no unverified label, because a copy derives its own. It cannot derive one that the
matching of a replacement gave.

**Fix.** From cluster version 11, the entries of a member record its unverified labels as such, and a copy inherits them unverified. [Decision](../../../decisions/files/inherited-labels.md).

**Test.** `test_copy_of_an_edited_walled_member_is_restricted` in `tests/known_bugs/test_replaced_members.py`.
