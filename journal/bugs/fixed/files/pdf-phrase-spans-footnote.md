# PDF phrase spans the body and a footnote

Found by a model tester.

**How it showed.** The last words of the body and the first of an unnumbered or continued footnote match as a phrase.

**Cause.** `pdf/flow.rs` puts no separator before the footnotes that it recognizes.

**Fix.** `pdf/footnotes.rs` takes smaller lines below the body for footnotes if a rule, a note mark or a wide gap precedes them.
They are a part of their own, and continue only in the next page's footnotes. Size alone does not suffice, because a phrase must
still run into a quotation.

**What failed.** A long footer in the size of the body hid the footnotes above it. In double spacing, the gap before a quotation
passed for that of a footnote, so a rule or a mark now takes precedence.

**Test.** `footnotes_are_a_part_of_their_own` in `crates/sealdex-extract/tests/extract/pdf_layout.rs`.
