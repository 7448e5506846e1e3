# Smaller body text of a PDF was taken for a footnote

Found by a model tester.

**How it showed.** After 12-point text and an empty paragraph, text in 11 or 10 points ran onto the next page. The phrase across
the break was lost, and the 12-point text was joined to the next page.

**Cause.** `pdf/footnotes.rs` accepted a gap alone as evidence, and footnotes continued only in footnotes.

**Fix.** A gap alone counts only below 87% of the body's size. Such lines are body text after all if the next page's body begins
in their size. They are then joined to it and to the text above them, which is no longer joined to the next page if it ends a
sentence.

**Cost.** 10-point text that follows a wide gap and ends its page is still a part of its own, unless the next page continues in
that size.

**Test.** `smaller_body_text_continues_on_the_next_page` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
