# PDF page break inside smaller text or before a changing header ends a phrase

Found by a model tester.

**How it showed.** A phrase across a page break in an 11-point quotation within 12-point text, or before a header that differs
between odd and even pages and is lower than 8.5% of the page.

**Cause.** `pdf/flow.rs` takes the quotation for a footnote, and compares a header only with that of the adjacent page.

**Fix.** The joins are indexed with and without the smaller text above the footnotes. Lines are compared with two pages. A line
in the outer 20% that interrupts a sentence may be a header or footer although it does not recur, if it is set apart or too
short to be wrapped.

**What failed.** The first version passed the reported files, but missed a phrase in 14 paragraphs of four contracts that
LibreOffice set with quotations, footnotes and alternating headers (103 before). In double spacing a header is no farther from
the body than its lines, and a long indented quotation was ordered as a second column. One paragraph is still missed, whose page ends in a period before a capital.

**Cost.** More joins are indexed, and a join that skips a short heading inside a sentence is an extra match.

**Test.** `phrase_spans_a_page_break_inside_a_quotation`, `long_quotation_is_no_column_and_no_footnote` and
`phrases_span_headers_and_footers_that_do_not_recur` in `crates/sealdex-extract/tests/extract/pdf_layout.rs`.
