# Rotated stamp on a PDF page with text is misread without a warning

Found by a model tester.

**How it showed.** A stamp of 270,000 pixels, sideways or upside down, on a PDF page with text. Noise is indexed. The documented
exception is for pictures under 60,000 pixels. The sideways stamp is read in a DOCX.

**Cause.** `pdf/mod.rs` gives the role `SmallPicture` to any picture under 3% of the page, and `ocr.rs` then turns off the
orientation detection and the warning.

**Fix.** The pictures of a page are recognized separately, unless they touch, and their pixel count decides whether uncertain
words give a warning. tesseract cannot detect the orientation of a few words, so the other three are tried if at most half of
the letters are in confident words. That applies to small pictures of all formats. A picture that the renderer cannot decode now
gives a warning too.

**Cost.** Up to four runs of tesseract for a logo. With the other fixes of PDF pictures, the 547 public files took 274 to 372 instead
of 173 CPU seconds (single runs of a development build on a busy machine). Rotating the pass for light text too took 421, so it
is not rotated.

**Test.** `a_small_picture_beside_text_is_recognized_in_any_orientation` and `a_picture_that_cannot_be_decoded_is_reported` in
`crates/sealdex/tests/extract.rs`.
