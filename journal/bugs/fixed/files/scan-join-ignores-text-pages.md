# Phrases between scanned pages and text pages of a PDF were wrong

Found by a model tester.

**How it showed.** A phrase matched from one scanned page to the next across the text pages between them. A model review found
that a phrase from a text page into a scanned page broke at a footer.

**Cause.** `ocr.rs` knew only the scanned pages, and `pdf/flow.rs` only the text layers.

**Fix.** The parser reports the body of each text page (`Event::TextPage`), and the OCR queue joins each scanned page to its real
neighbors.

**Cost.** If tesseract is installed, the text of a PDF crosses the worker's pipe twice.

**Test.** `phrases_span_only_consecutive_scanned_and_text_pages` in `crates/sealdex/tests/extract.rs`.
