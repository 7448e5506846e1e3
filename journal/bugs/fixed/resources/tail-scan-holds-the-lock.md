# One reader's field tests stopped every search and update of a gateway

A model tester found this.

**Symptom.** With 8,000 unsealed documents, a multi-search of terms such as `client:*` stalled other users for 25 to 49 s, and a grouped term report for 5 to 10 s. Concurrent reports of 1,000 prefixes took over 4 GiB.

**Cause.** The tail was searched under the snapshot's read lock, for all searches of a batch or a report at once, and each kept its candidates.

**Fix.** Each search [reads a capture of the tail](../../../decisions/search/tail-outside-the-lock.md) when it runs, and moves to a cancelable thread once it is expensive.

**Tests.** `requests_overtake_the_field_tests_of_unsealed_documents` and `tail_search_that_exceeds_its_steps_has_each_visible_match_once` in `sealdex-client`.
