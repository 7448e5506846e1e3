# An import undid the delete of anyone under a wall, and a deletion by query

Found by a model tester.

**How it showed.** The line had the stored version's labels and another text. The delete got 200 while the import ran, and the document
returned.

**Cause.** Such a delete was logged as depending on the exact version that it read.

**Fix.** If its rule and its query test only labels, it is logged with a `LabelTest` of 16 bytes. That counts for every version with the same labels, or with the same
walled labels and up to two that made it match. Each of its comparisons errs with probability 2^-32, and would then omit a line of the deleted ID. This holds after `finalize`.
[Other lines still return](../../open/import-undoes-restricted-delete.md).

**Test.** `test_import_keeps_a_delete_that_could_have_removed_its_version` in `tests/known_bugs/test_job_histories.py`, and the model in
`crates/sealdex-client/src/restriction/label_test.rs`.
