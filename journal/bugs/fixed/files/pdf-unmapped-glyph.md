# PDF word with an unmapped glyph is lost if at most 1% of the words have one

Found by a model tester.

**How it showed.** A page on which at most 1% of the words have a ligature without a Unicode mapping. Those words are lost,
without OCR. The inputs are PDFs from LibreOffice with that one mapping removed.

**Cause.** `pdf/page.rs` recognizes a page only if over 1% of its words have an unmapped glyph.

**Fix.** One word with an unmapped glyph suffices for the OCR of its page. The warning about the font still needs 1% of the
words. A bullet or symbol that stands alone causes neither.

**Test.** `one_unmapped_glyph_among_many_words_needs_ocr` in `crates/sealdex-extract/tests/extract/pdf_layout.rs`.
