# The page erased a query that was being typed

Found by a model tester. The fix of [a displayed document that gains a walled label](../access/open-document-gains-walled-label.md) caused it.

**How it showed.** When a displayed hit of a restricted caller was deleted or hidden, the search field went back to the last query.

**Cause.** The poll called `searchDocuments`, which also fills the field from the address.

**Fix.** The poll calls `refreshResults`, which leaves the field alone.

**Test.** `test_walled_label_removes_the_open_document` in `crates/sealdex-gateway/web/tests/test_page.py`.
