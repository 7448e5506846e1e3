# Any 100 invisible glyphs turned off the OCR of a page

Found by a model tester.

**How it showed.** A scan with a signature service's invisible anchors was not read, and had no warning.

**Cause.** Invisible glyphs were counted anywhere on the page.

**Fix.** A picture counts as read if invisible glyphs cover a tenth of it. For any other, the page is rendered, and it is
recognized if that picture has ink outside all glyphs.

**What failed, and what remains.** Rendering every page with invisible text was rejected, since a long PDF with an earlier
OCR could then exceed the parsing timeout. A dense invisible text is trusted without a comparison.

**Cost.** A sparse page with an earlier OCR is rendered, and is recognized again if it has a signature or a logo.

**Test.** `invisible_text_hides_only_the_pictures_that_it_covers` in `crates/sealdex-extract/tests/extract/pdf.rs`.
