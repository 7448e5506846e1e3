# One variant label ended the protection of a walled directory

Found by a model tester.

**Symptom.** A wall on `client:acme` hid all files of a directory, one of them through `client: acme`. `add --sync` stored a new file
there without the label.

**Cause.** The test whether all files have a label searched for its term, which no longer matches variants.

**Fix.** If the sampled label is not common, each protected label that it stands for is tested with the terms that a wall uses.

**Tests.** `crates/sealdex/tests/cli/label_variants.rs`.
