# A merge could exceed the pair limit of a segment at every attempt

Found by a model review, and never reproduced: it takes over 134 million pairs in one shard.

**Cause.** The merge policy takes deleted documents to be of average size. After the deletion of small ones, it underestimates a merge.

**Fix.** The split of `journal/bugs/fixed/resources/distinct-words-abort-seal.md` already ended this. It weighs the records that a merge has read, not the estimate, and
divides a run above 128 million. A weight is at least the pair count, and 16 for each document. An assertion in `indexer/workers.rs` now ties that bound to both
limits of a segment at compile time.

**Test.** `merge_after_the_deletion_of_small_documents_is_split_by_its_true_weight` in `sealdex-client`, with the bound of the least memory budget.
