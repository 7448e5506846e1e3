# Corrupt bytes change a file's words without a warning

Found by a model review. **This is still open.**

**How it shows.** With 1 to 20 changed bytes, the words of 64 of 400 PDFs and 5 of 200 emails changed silently.

**Cause.** hayro skips damaged content without reporting it, and ignores the checksums of streams. Mail has no checksum.

**Fix to try.** Verify the checksum of each compressed stream. Damage to uncompressed text cannot be detected.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
