# A phrase in plain text matched across whole paragraphs at a page number

Found by a model tester.

**How it showed.** `"shall be liable for consequential damages"` matched a text that says "in no event be liable for".

**Cause.** `pagination.rs` took any line under 75% of the longest nearby line for a header or footer. If each paragraph is one
line, most paragraphs are that short.

**Fix.** A line that does not recur is skipped only if it also has at most 80 characters and does not read as prose: no final
comma, colon or semicolon, at most three words in lower case, and none if it ends a sentence. In 127 sample contracts, the
passages that seem to skip 30 words or more fell from 507 to 24. The eight of those that were examined come from wording that
recurs in the contract.

**Cost.** A footer that is a sentence interrupts a phrase unless the adjacent page has it too. A short heading can still be
skipped.

**Test.** `a_phrase_skips_no_paragraph_at_a_page_number` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
