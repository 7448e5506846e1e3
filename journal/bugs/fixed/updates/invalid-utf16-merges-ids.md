# Invalid UTF-16 merges the IDs of an import

Found by a model tester.

**How it shows.** Two IDs that differ in an unpaired surrogate become one document, with exit status 0. Invalid UTF-8 is
refused.

**Cause.** `client/import.rs` decodes UTF-16 with replacement characters.

**Fix.** `client/import_utf16.rs` fails at an unpaired surrogate or an odd last byte, and names the line. `encoding_rs_io` has no strict mode,
and refusing every U+FFFD afterwards would refuse valid text.

**Tests.** `valid_text_is_unchanged_and_an_invalid_line_is_named`, and `test_invalid_utf16_is_refused` in `tests/known_bugs/test_imports.py`.
