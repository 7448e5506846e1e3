# A plain-text content control splits its word

Found by a model tester.

**How it showed.** `2024` missed a DOCX in which a control holds the `24` after `20`.

**Cause.** The empty property `<w:text/>` of the control has the local name of the text of a comment, which ends a line.

**Fix.** Inside `sdtPr`, the element separates words only in the alternative reading, so that adjacent controls are still found singly.

**Tests.** `plain_text_control_continues_its_word` in `crates/sealdex-extract/tests/extract/formatted_runs.rs`.
