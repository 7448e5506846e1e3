# PPT comments and floating pictures were skipped

Found by a model tester.

**How it showed.** No word of a slide comment was found, and a picture that text wraps around in a DOC or RTF got no OCR.
Neither had a warning.

**Cause.** `office_oxide` does not read `Comment10Container`, and seeks pictures only in the `Data` stream. The RTF reader
skipped the shape property `pib`.

**Fix.** The comments are read from the records, the other streams of a DOC are searched for pictures, and `pib` and
`fillBlip` may hold a picture.

**What failed, and what remains.** The library's picture scan matched by chance in 2 public files, which gave a false warning
and can skip real pictures. `pictures.rs` also tests the instance and the length.

**Test.** `ppt_comments_are_read` and `floating_pictures_are_passed_to_ocr` in
`crates/sealdex-extract/tests/extract/records.rs`.
