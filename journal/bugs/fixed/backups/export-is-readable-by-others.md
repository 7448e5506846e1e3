# An export by query can be readable by other users of the machine

Found by a model tester.

**How it showed.** Python's `export_by_query` writes the plaintext archive with mode 0644. `export --query` replaces an empty
directory of mode 0700 by one of 0755, whose files stay 0600.

**Cause.** Both use the default mode.

**Fix.** The archive has mode 0600. A new directory has 0700, and an existing one keeps its mode. Both exports are also
synchronized to disk before their rename, which they had omitted; that has no test, since only a power loss shows it.

**Cost.** An export to a directory calls `fsync` for each file.

**Test.** `test_exported_archive_is_private` in `tests/known_bugs/test_clients.py`, and `test_exported_directory_is_private` in
`tests/known_bugs/test_command_line.py`.
