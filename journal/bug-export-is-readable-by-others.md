# An export by query can be readable by other users of the machine

Found by a model tester. **This is still open.**

**How it shows.** Python's `export_by_query` writes the plaintext archive with mode 0644. `export --query` replaces an empty
directory of mode 0700 by one of 0755, whose files stay 0600.

**Cause.** Both use the default mode.

**Fix to try.** Create them with 0600 and 0700.

**Test.** `test_exported_archive_is_private` in `tests/known_bugs/test_clients.py`, marked as expected to fail.
