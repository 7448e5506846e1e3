# `compact` missed the copy that a running merge had made

Found by a model tester.

**How it showed.** A document was deleted while a merge copied it, and `compact` returned 200. If another document of that merge was
relabeled just after its publication, the servers still had the deleted content.

**Cause.** `compact` listed the objects to remove once, at its start. The merge had read the catalog before the delete, but its new object
entered the catalog only at its publication. `compact` rewrote that run, and did not notice that a relabeled record or a scan kept the object.
By reading, a running relocation could copy a deleted content in the same way.

**Fix.** `compact` lists the objects once the merges that were open after its seal have ended, and merges the shards meanwhile. A later merge sees the
deletion. A relocation now reads its records under a merge session without inputs, so it is waited for too.
Adding the objects of each old run in the merge loop was rejected: polling misses a run that another gateway has already rewritten.

The scheduled purge has no such list. It takes its objects from the runs that leave the catalog, and the merge's run has the time at which the merge started.

**Cost.** `compact` waits for every open merge and relocation, and for the session of a failed gateway to expire. A relocation counts as a merge in `status`, and servers see it as one.

**Test.** The tests `..._copy_of_an_earlier_merge` in `crates/sealdex-client/src/tests/relocations.rs`, for a label change, a scan and the deadline.
