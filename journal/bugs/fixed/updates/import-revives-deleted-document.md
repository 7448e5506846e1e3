# A document that is deleted during its import exists afterwards

Found by a model review.

**How it shows.** A delete is acknowledged while an import or a restore that contains the document is running. After the import,
the document exists.

**Cause.** An imported document takes effect when its part is published, not when its line arrives. The two requests overlap, so
this order is linearizable, but a long restore makes it surprising.

**Fix.** An import subscribes to the updates that its gateway applies (`log/update_feed.rs`), and omits each document that was
deleted after it began (`indexer/import/concurrent_deletes.rs`). A bulk import publishes such a document as already deleted, so that
no part is built again. The compare-and-swap of the catalog, or the guard of a batch, covers a delete that follows the check.

Omitting a document orders its import just before the delete, so the delete must be one that would have removed the imported
version too. Otherwise a deletion of `batch:old` would lose the documents that an import stores as `batch:new`. So a version that a hold covers
is stored, and a delete with a condition, a query or a restricted caller logs the version that it found, and removes only an equal one.

| Rejected | Why |
|---|---|
| Poll the tail | One sync can apply a delete and its seal |
| Compare with the catalog at the import's start | It misses a document that was not stored yet, as in a restore into an empty cluster |
| Let seals list their deletes in a setting | It grows with the import's duration, and every write to a setting fails optimistic updates |
| Let puts win as well | A change of labels would then discard the imported content |

The fault harness then reported violations, for two reasons. Its checker gave an import one point after which all updates win, and now has an
earlier one for deletes. And the first version took a batch that deletes and puts one document for a delete; only the last operation counts now.
A model tester judged that the changed checker still rejects every history that is not linearizable. It does not require that a document stays
deleted, since a client of the harness does not learn when its import began, and it has no holds or conditions. Only the tests below cover those.

This fix caused three bugs: `journal/bugs/fixed/updates/import-omits-last-line-of-an-id.md`, `journal/bugs/fixed/updates/released-hold-drops-imported-document.md` and `journal/bugs/fixed/updates/pause-fails-running-import.md`.

**Cost.** A logged delete has a third form with 16 more bytes; the first two encode as before. An importing gateway decrypts each update
twice and keeps about 100 bytes for each delete. If it must fetch a whole state past a seal, the import fails. During an import, a restricted
caller's delete reads the record. A retry begins anew, and an atomic import is one batch, which follows the delete.

**Tests.** `tests/deletes_during_imports.rs` of `sealdex-client`, and `test_document_that_is_deleted_during_its_import_stays_deleted` in `tests/known_bugs/test_imports.py`.
