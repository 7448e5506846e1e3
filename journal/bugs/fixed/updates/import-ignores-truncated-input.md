# An import succeeds although its file was truncated meanwhile

Found by a model tester.

**How it shows.** The file is truncated between two batches. `import` exits with 0 after 6,906 of 30,000 documents. It needs
`--batch-mib`, or over 48 GiB.

**Cause.** `client/import_batch.rs` takes the shorter length for the end.

**Fix.** The file stays open, so a rename does not replace it, and a read fails if the file ends before the greatest length that it has had.
That also covers a truncation within a batch. A file that is rewritten in place to at least that length between two reads looks like one that grew.

**Test.** `test_import_fails_if_its_file_is_truncated_between_batches` in `tests/known_bugs/test_imports.py`.
