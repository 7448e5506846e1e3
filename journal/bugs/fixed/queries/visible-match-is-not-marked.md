# A visible match was not marked, and was called hidden

Found by a model tester.

**How it showed.** For Thai, full-width letters, half-width kana or decomposed Korean, the page said that the match was in text
that was not shown.

**Cause.** `query/highlight.rs` split the text and then folded each token, while the analyzer folds first. Folding changes the
boundaries of tokens: `ำ` becomes a mark and a letter, and `ｶﾞ` one character.

**Fix.** `FoldedText` folds each character together with those that combine with it, and records the ranges that changed. The
highlighter splits that text, and maps each match back.

**Cost.** Text that is not ASCII is folded twice for display. This was not measured. The index is unchanged.

**Test.** `marks_text_whose_folding_changes_its_tokens` in `crates/sealdex-text/src/query/highlight.rs`, and
`test_match_that_folding_splits_is_marked` in `crates/sealdex-gateway/web/tests/test_page.py`.
