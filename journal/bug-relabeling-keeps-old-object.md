# Label changes keep deleted content on the servers, and a rotation from finishing

Found by a model tester. **This is still open.**

**How it shows.** `compact` succeeds while a deleted document's content is still stored, if the labels of another document in
its object change meanwhile. Frequent changes also defeat the purge deadline, and a key rotation never finishes.

**Cause.** A relabeled record keeps its extents in the old object (`update/commit.rs`), and supersedes the copy that the merge
has just made. `compact` does not check that the old objects have left the catalog.

**Fix to try.** Let a relabel copy a content whose object is being retired, and repeat the seal and merge until no such object
is referenced.

**Test.** `test_compact_purges_while_labels_of_another_document_change` and `test_rotation_finishes_while_labels_change` in
`tests/known_bugs/test_purge.py`, marked as expected to fail, not strictly, since timing decides.
