# An earlier release's export does not import over its own held files

Found by a model review of [the same bug in restores](bug-old-backup-refused-by-hold-on-words.md). **This is still open.**

**How it shows.** The files are unchanged and reindexed, and a hold covers one by a term that only the new analysis has. The import gets 409. Nothing is lost.

**Cause.** `holds/table.rs` compares the reindexed record with the outdated imported one, which lacks the term.

**Fix to try.** Apply `merge_held_analysis` in bulk imports and in conditional updates, as restores do.

**Test.** `test_export_of_earlier_release_imports_over_its_held_documents` in `tests/known_bugs/test_backups.py`, marked as
expected to fail.
