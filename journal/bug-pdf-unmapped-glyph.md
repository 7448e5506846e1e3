# PDF word with an unmapped glyph is lost if at most 1% of the words have one

Found by a model tester. **This is still open.**

**How it shows.** A page on which at most 1% of the words have a ligature without a Unicode mapping. Those words are lost,
without OCR. The inputs are PDFs from LibreOffice with that one mapping removed.

**Cause.** `pdf/page.rs` recognizes a page only if over 1% of its words have an unmapped glyph.

**Fix to try.** Recognize the page if any word has an unmapped glyph between letters.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
