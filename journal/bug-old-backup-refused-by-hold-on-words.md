# An earlier release's backup does not restore over its own held documents

Found by a model tester. **This is still open.**

**How it shows.** The documents are unchanged and reindexed, and a hold on `$500` covers one. The restore of the old backup gets
409, and restores nothing.

**Cause.** `holds/table.rs` compares the reindexed record with the outdated restored one, which lacks the term.

**Fix to try.** Keep the stored analysis if content and name are equal and the new record is outdated.

**Test.** `test_backup_of_earlier_release_restores_over_its_held_documents` in `tests/known_bugs/test_backups.py`, marked as
expected to fail.
