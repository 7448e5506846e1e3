# An import succeeds although its file was truncated meanwhile

Found by a model tester. **This is still open.**

**How it shows.** The file is truncated between two batches. `import` exits with 0 after 6,906 of 30,000 documents. It needs
`--batch-mib`, or over 48 GiB.

**Cause.** `client/import_batch.rs` takes the shorter length for the end.

**Fix to try.** Keep the file open, and fail if its length is below the offset.

**Test.** `test_import_fails_if_its_file_is_truncated_between_batches` in `tests/known_bugs/test_imports.py`, marked as expected
to fail.
