# Two different imports with the same first document conflict

Found by a model review. **This is still open.**

**How it shows.** An import in several chunks or batches fails midway once a later import with the same first document
publishes, and must be run again.

**Cause.** `indexer/import/fence.rs` recognizes the rerun of an import by its first document.

**Fix to try.** Let the command line send an identity of the whole input, and fence on that.

**Test.** `test_different_imports_with_the_same_first_document_both_apply` in `tests/known_bugs/test_imports.py`, marked as
expected to fail.
