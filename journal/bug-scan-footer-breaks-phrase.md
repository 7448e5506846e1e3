# Footer or line numbers interrupt a phrase outside a PDF text layer

Found by a model tester. **This is still open.**

**How it shows.** A phrase across the page break of a scan with "Page 1 of 2", or across the line numbers of a transcript in
plain text. docs/files.md does not restrict this row to text layers.

**Cause.** Only `pdf/flow.rs` builds that reading. `ocr.rs` and `dispatch.rs` add their lines as they are.

**Fix to try.** Apply the same line logic to OCR output and to numbered text.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
