# An oversized nested member hides the words of later members

Found by a model review. **This is still open.**

**How it shows.** A large `big.log.gz` in a ZIP file uses up the limit of distinct words, so later members are not found. The
file has a warning.

**Cause.** `archive.rs` reads an oversized member last only if the ZIP file itself states its size.

**Fix to try.** Also postpone a member that exceeds the limit when it is decompressed.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
