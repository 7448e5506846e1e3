# Text of an ODT shape joins the word before its anchor

Found by a model tester. **This is still open.**

**How it shows.** A rectangle or ellipse with text, anchored after a word. `Brackwater` and `Approved` become one word, so
neither is found.

**Cause.** `office/xml.rs` lists only `frame` and `custom-shape` as asides.

**Fix to try.** Treat each drawing element as an aside.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
