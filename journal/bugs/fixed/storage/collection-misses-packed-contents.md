# A collection left dead contents that packing had moved

**How it showed.** `disk_use_stays_bounded_under_churn_without_compaction` failed once in CI, with 192 of about 200 MB left on a server. In 1 of 12 further runs, 38 MiB of contents stayed for about 7 MB of live ones, and `status` reported 0.3 MiB as dead.

**Cause, inferred from the code.** The end of an upload session lets packing and the collection start together. The periodic collection dropped a planned interval if packing had changed its bounds, and one interval can span all dead packs. The next collection came up to an hour later.

**Fix.** It plans the interval's new packs again, with the same mark. Dead bytes in a new pack that needs no rewrite still count in `status`.

**Tests.** `sparse_collection_follows_dead_contents_that_packing_has_moved` and `dead_bytes_that_packing_has_moved_into_a_dense_pack_are_reported`.
