# Invalid UTF-16 merges the IDs of an import

Found by a model tester. **This is still open.**

**How it shows.** Two IDs that differ in an unpaired surrogate become one document, with exit status 0. Invalid UTF-8 is
refused.

**Cause.** `client/import.rs` decodes UTF-16 with replacement characters.

**Fix to try.** Refuse the input, and name the line.

**Test.** `test_invalid_utf16_is_refused` in `tests/known_bugs/test_imports.py`, marked as expected to fail.
