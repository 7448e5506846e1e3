# Back lost the search

Found by a model tester.

**How it showed.** After opening each hit of nine pages and returning with Back, the first two pages had an empty query and no hits.
It was a regression of moving the views from the address to the tab's storage.

**Cause.** The tab stores 100 views. Those of discarded forward entries counted, and evicted those of live entries.

**Fix.** Each record has the key of the preceding entry, and a `pushState` removes all records that follow the current one. A
numeric position would be unknown for an entry that a link or another site precedes.

**Cost.** The view of a link has no predecessor, so it stays until it is evicted.

**Test.** `test_discarded_history_entries_do_not_evict_views` in `crates/sealdex-gateway/web/tests/test_page.py`.
