# The export of a large file cannot be imported

Found by a model tester. **This is still open.**

**How it shows.** A gateway with a budget of 1 GiB stores a file of 48 MiB, and refuses its export with 413. A file of 1 GiB
would need over 30 GiB.

**Cause.** `routes/import.rs` parses a whole line in memory, and charges four times its base64.

**Fix to try.** Spool `content_base64`, as a restore spools contents.

**Test.** `test_export_of_large_file_is_imported` in `tests/known_bugs/test_backups.py`, marked as expected to fail.
