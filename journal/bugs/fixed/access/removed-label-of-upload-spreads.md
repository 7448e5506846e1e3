# A label that an earlier gateway removed from an upload still spread to copies

Found by a model review.

**Cause.** The fifth release changes only the record, so the entry with the upload's labels stayed. The pass after `finalize` rewrote such an entry only if the record
still had a label.

**Fix.** That pass, which also follows each import and restore, removes the entry of an upload without labels. Until `finalize`, the label still spreads.

**Test.** `finalization_ends_the_inheritance_of_a_label_that_an_earlier_gateway_has_removed` in `crates/sealdex-client/src/tests/cluster_versions.rs`.
