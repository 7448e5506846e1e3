# An earlier release's export does not import over its own held files

Found by a model review of [the same bug in restores](old-backup-refused-by-hold-on-words.md).

**How it shows.** The files are unchanged and reindexed, and a hold covers one by a term that only the new analysis has. The import gets 409. Nothing is lost.

**Cause.** `holds/table.rs` compares the reindexed record with the outdated imported one, which lacks the term.

**Fix.** Every import applies `merge_held_analysis`, as restores did. A first attempt applied it to all conditional updates, and an existing test
showed that a put of the same file with another extracted text must still be refused.

**Test.** `test_export_of_earlier_release_imports_over_its_held_documents` in `tests/known_bugs/test_backups.py`, for an atomic and a bulk import.
