# A writer could take a document out of a wall on a period

Found by a model tester.

**Symptom.** Under a wall on `date:2003`, a key without the admin scope removed `date:2003-05-06`, and the walled key read the document.
Adding a `date:` label to a message had the same effect.

**Cause.** Only the denied queries that are one term were protected.

**Fix.** `WallLabels` keeps each wall's other queries that depend on labels. An update gets 403 if the old version matches one, and neither
the new version nor the old content with the new labels does. Protecting only removed labels would have missed the addition.
A restore and `add` also treat a `date:` label in a denied period as walled.

**Cost.** While such a wall exists, a writer's put reads the version that it replaces, and its change by query checks all matches first.

**Tests.** `no_change_of_labels_by_a_writer_leaves_a_walled_period` in `crates/sealdex-gateway/tests/http/wall_labels.rs`, and
`crates/sealdex/tests/cli/label_variants.rs`.
