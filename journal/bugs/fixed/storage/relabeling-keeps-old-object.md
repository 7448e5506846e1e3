# Label changes keep deleted content on the servers, and a rotation from finishing

Found by a model tester.

**How it shows.** `compact` succeeds while a deleted document's content is still stored, if the labels of another document in
its object change meanwhile. Frequent changes also defeat the purge deadline, and a key rotation never finishes.

**Cause.** A relabeled record keeps its extents in the old object (`update/commit.rs`), and supersedes the copy that the merge
has just made. `compact` does not check that the old objects have left the catalog.

The seal of such a record also restarted its purge deadline if no run referenced the object any more.

**Fix.** A *relocation* copies the contents that the tail's documents have in such objects, and stores the new location with a conditional update
(`indexer/relocation.rs`). Every later change derives from that record. `compact` lists the objects that exist [once the running merges have ended](compact-misses-copy-of-running-merge.md), and repeats relocation, seal and merge until
each has left the catalog or is known to hold no deleted content. In the background, each gateway remembers the objects that merges replaced, with their runs' purge time.
A seal inherits that time, and a relocation starts when it is overdue, or at once during a rotation.

**Rejected by reasoning.**

| Option | Flaw |
|---|---|
| The label change copies the content if no run references its object | Seals publish such runs again every 10 s, and a large file would exceed the update's timeout |
| The label change adopts the merge's copy | A seal during a long merge loses the link to that copy |
| Exclude conditional updates during the last merge | They would get 429 for as long as a large file is copied |

**Cost.** An affected content is copied once more, and `compact` needs another seal and merge. Servers see that copy and a conditional update.
A gateway that restarts forgets the replaced objects until the next merge of their run, which comes at most half a deadline later.

**Test.** The tests `..._whose_labels_keep_changing` in `crates/sealdex-client/src/tests/relocations.rs`, and `test_compact_purges_while_labels_of_another_document_change` and
`test_rotation_finishes_while_labels_change` in `tests/known_bugs/test_purge.py`.
