# Body lines near the edge of a PDF page were taken for a header or footer

Found by a model tester.

**How it showed.** With margins under 0.93 inch, a phrase across a page break was missed, and one that skipped the lines at
the break was found.

**Cause.** The second reading dropped every line in the outer 8.5% of the page.

**Fix.** A line there belongs to the body if it continues its size, indent and spacing. Any other line there may be either,
so the joins with and without it are indexed. Of 133 page breaks in 3 contracts printed by Chromium and by LibreOffice with
margins of 0.5 to 0.75 inch, 126 were missed before and none is now.

**What failed.** At 4 of those breaks (112 before), a phrase that skips a line was still found, because the line's spacing or
indent occurred nowhere else on its page. Such a line now belongs to the body if it has the body's size and begins in lower
case. Those breaks were not measured again.

**What cannot be detected.** If it begins with a capital, the file is the same as one with a header that does not recur. Both
joins stay indexed, because a miss is worse than an extra match.

**Test.** `body_lines_near_the_edge_are_no_header_or_footer` in `crates/sealdex-extract/tests/extract/pdf.rs`, and
`continued_sentence_near_the_edge_is_no_header` in `pdf_layout.rs` beside it.
