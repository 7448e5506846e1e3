# A label whose value starts with `\` or `//` belongs to no field

A model tester found this.

**Symptom.** `path:*`, facets and load files omitted `path:\\files\cases`, and a deletion by `-path:*` removed its document.

**Cause.** `split_field_label` applied the test that tells typed URLs from labels to stored labels.

**Fix.** A stored label is split at its first colon. A deletion checks each record, so it keeps such a document even if an earlier release built its segment.

**Test.** `crates/sealdex-gateway/tests/http/grammars/coverage_model.rs`.
