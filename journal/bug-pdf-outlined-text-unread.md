# Outlined letters on a PDF page with text are not read

Found by a model tester. **This is still open.**

**How it shows.** A watermark or WordArt in a PDF from LibreOffice (`PRIVILEGED`, or a whole sentence), or a letterhead of 14
outlined letters, on a page with other text. docs/files.md says that a page with outlined letters is recognized.

**Cause.** `pdf/page.rs` counts only curves and requires 300 of them, but LibreOffice writes outlines as line segments.

**Fix to try.** Count small filled subpaths of any kind, with a threshold of a few letters.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
