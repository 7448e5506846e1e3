# Text matched `401k:closed` and `m&a:pending`

Found by a model tester.

**Symptom.** Both also returned an unlabelled text with those words, in a query and in `keywords`.

**Cause.** Only a name that starts with a letter and has no symbol counted as a label, so the others were also phrases.

**Fix.** An operand is a label if the part before its colon has a letter (`typed_label.rs`). `"matter no":1042` writes a name
with a space. A colon between digits keeps a timestamp such as `2019-01-01T10:45` text. That took citations for labels: see
`journal/bugs/fixed/queries/citation-read-as-label.md`.

**Rejected.** Widening `split_label` would change what stored labels, walls and holds stand for.

**Tests.** `text_matches_no_label_of_any_name` in `crates/sealdex-text/tests/query_readings.rs`.
