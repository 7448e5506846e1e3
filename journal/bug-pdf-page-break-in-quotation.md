# PDF page break inside smaller text or before a changing header ends a phrase

Found by a model tester. **This is still open.**

**How it shows.** A phrase across a page break in an 11-point quotation within 12-point text, or before a header that differs
between odd and even pages and is lower than 8.5% of the page.

**Cause.** `pdf/flow.rs` takes the quotation for a footnote, and compares a header only with that of the adjacent page.

**Fix to try.** Decide by recurrence over two pages, and by the gap to the body.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
