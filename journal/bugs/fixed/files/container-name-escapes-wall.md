# A walled reader lists the names of expanded messages

A model tester found this.

**Symptom.** A search by `source` and a get showed the file name, which was the subject, of a message whose members were all
hidden.

**Cause.** A container has no words, and a change by query never labels it.

**Fix.** A container with members is hidden from a caller who may read none of them, in gets, listings and file entries.

**Test.** `container_is_hidden_if_all_its_members_are` in `crates/sealdex-gateway/tests/http/families.rs`.
