# Rotated stamp on a PDF page with text is misread without a warning

Found by a model tester. **This is still open.**

**How it shows.** A stamp of 270,000 pixels, sideways or upside down, on a PDF page with text. Noise is indexed. The documented
exception is for pictures under 60,000 pixels. The sideways stamp is read in a DOCX.

**Cause.** `pdf/mod.rs` gives the role `SmallPicture` to any picture under 3% of the page, and `ocr.rs` then turns off the
orientation detection and the warning.

**Fix to try.** Choose the role by pixel count, as for other formats.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
