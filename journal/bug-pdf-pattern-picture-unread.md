# PDF picture that is painted as a pattern is not read

Found by a model tester. **This is still open.**

**How it shows.** A picture that fills a rectangle as a tiling pattern, as Chromium writes a repeated background. Public reports
say that OnlyOffice and cairo write pictures so.

**Cause.** `pdf/page.rs` ignores the paint of a path, so the image in a pattern is never seen.

**Fix to try.** Treat a fill with a tiling pattern as a picture.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
