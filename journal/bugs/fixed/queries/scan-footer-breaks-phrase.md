# Footer or line numbers interrupt a phrase outside a PDF text layer

Found by a model tester.

**How it showed.** A phrase across the page break of a scan with "Page 1 of 2", or across the line numbers of a transcript in
plain text. docs/guides/files.md does not restrict this row to text layers.

**Cause.** Only `pdf/flow.rs` builds that reading. `ocr.rs` and `dispatch.rs` add their lines as they are.

**Fix.** `pagination.rs` joins consecutive scanned pages, and the pages of plain text, without page numbers, recurring lines and
short lines that interrupt a sentence. `line_numbers.rs` adds a reading without consecutive line numbers, if the lines are prose
or testimony and not rows of a table. Both work on text alone, because the boxes of tesseract vary between scans and ignore
rotation.

**Cost.** A transcript is indexed twice. 27 MB of contracts as one text file yield 12% more text, and took 1.6 instead of 0.1
CPU seconds in a development build.

**Test.** `a_phrase_spans_the_footer_of_a_scan` in `crates/sealdex/tests/extract.rs`; `phrases_span_line_numbers` and
`phrases_span_page_breaks` in `crates/sealdex-extract/tests/extract/text_files.rs`.
