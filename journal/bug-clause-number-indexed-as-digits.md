# Clause number in words or in a non-Latin format is indexed as digits

Found by a model tester. **This is still open.**

**How it shows.** Chinese article numbers (DOCX and ODT), Russian letters, and ordinal words above twenty are indexed as digits.
LibreOffice displays the expected forms.

**Cause.** `office/numbering.rs` and `office/lists.rs` fall back to digits for a format that they do not know.

**Fix to try.** Implement the formats, and warn for an unknown one.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
