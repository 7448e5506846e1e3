# A very large imported document refuses every label change

Suspected by a model tester, and shown by a model review.

**How it showed.** An import stored a line of 76 MB with 300,000 labels, whose record has 300 MB. `PATCH` and `update-by-query` then got 413, so no wall's label could be put on it.

**Cause.** A label change logs the whole record, and was held to the 128 MiB of a batch. An import has no such limit.

**Fix.** The limit does not apply to a change that has read a record above it. Limiting imports instead would not help stored documents, and would refuse their exports.

**Cost.** Such a change fills the tail until the next seal. A smaller record still cannot grow beyond 128 MiB by label changes.

**Test.** `imported_record_above_the_batch_limit_takes_a_label` in `sealdex-client`.
