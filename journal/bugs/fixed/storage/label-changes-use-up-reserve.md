# Label changes use up the reserve of a full cluster

A model tester found this.

**Symptom.** Puts got 503, but label changes were accepted. Their seals took the space that a deletion needs to free any.

**Cause.** Only a batch with a put tested the free space. A label change rewrites whole records too.

**Fix.** The commit loop refuses every request that would store a document while the servers are full. So a label for a wall also waits until space is free.
A container's change that is already committed still ends.

**Test.** `test_full_cluster_refuses_puts_and_frees_what_is_deleted` in `tests/known_bugs/test_full_disks.py`.
