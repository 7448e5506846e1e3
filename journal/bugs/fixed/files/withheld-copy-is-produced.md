# A production has the copy of a withheld document

A model tester found this.

**Symptom.** A reviewer labeled the one hit of a deduplicated search as privileged, and `NOT tag:privileged --deduplicate`
produced its copy. That query also produced a message with `unverified tag:privileged`.

**Cause.** A label is on one document, and a request by ID does not say that the ID stood for others.

**Fix.** The web page labels all copies. For any other client, `check_withheld_labels` refuses a deduplicated export if a match
has a copy that the query withholds by a label other than `custodian:` or `folder:`. It refuses any export of a match with such a
label as an unverified one. `label ID` still changes one document, as programs expect, and an export without deduplication still
has the unlabeled copy.

**Test.** `export_refuses_a_copy_and_an_unverified_holder_of_a_withheld_label` in `crates/sealdex-gateway/tests/http/families.rs`.
