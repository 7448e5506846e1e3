# A label whose value starts with `\` or `//` belongs to no field

A model tester found this.

**Symptom.** `path:*`, facets and load files omitted `path:\\files\cases`, and a deletion by `-path:*` removed its document.

**Cause.** `split_field_label` applied the test that tells typed URLs from labels to stored labels.

**Fix.** A stored label is split at its first colon. Only its records show whether an earlier segment omits such a label, so each is rewritten once after `finalize`.
Until then searches of it miss the label, but a deletion checks each record and keeps the document.

**Cost.** One background merge of every segment.

**Tests.** `crates/sealdex-gateway/tests/http/grammars/coverage_model.rs`, and `segment_is_rewritten_once_after_the_finalization` in `crates/sealdex-client/src/tests/cluster_versions.rs`.
