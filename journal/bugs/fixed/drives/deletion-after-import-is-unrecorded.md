# A document that is deleted right after a bulk import returns

Found by a model tester.

**How it showed.** The next `add --sync` stored its file again.

**Cause.** Only an entry records a deletion, and those of a bulk import were written at the next request for entries.

**Fix.** An import with a `source` in any line waits for the entries before it replies, which reads its records once more.

**Test.** `document_that_is_deleted_right_after_a_bulk_import_stays_deleted` in `crates/sealdex/tests/cli/sync_presence.rs`.
