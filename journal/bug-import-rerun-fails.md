# The rerun of a successful import fails

Found by a model tester. **This is still open.**

**How it shows.** A file has a line without content for an ID, and a later line with content. The import succeeds, and its rerun
fails with "would erase the content". In the opposite order, the later line erases the earlier one's text.

**Cause.** `routes/import.rs` checks every line against the stored document, instead of each ID's last line.

**Fix to try.** Check only the winning line, also against the earlier lines of the same import.

**Test.** `test_import_can_be_run_again` in `tests/known_bugs/test_imports.py`, marked as expected to fail.
