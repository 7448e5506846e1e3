# Runs of long labels exceed the memory of a build

A model found this by reading.

**Symptom.** A merge made one run of 24 MB of records under a budget that allows 16 MB.

**Cause.** The weight that bounds a run counted a label of 256 bytes like one of 8.

**Fix.** Beyond a mean of 32 bytes for a label, each 10 bytes count as a further label. Other records keep their weight, and stored runs get theirs at the next merge.

**Test.** `long_labels_are_built_in_runs_that_fit_the_memory` in `crates/sealdex-client/src/tests/heavy_documents.rs`.
