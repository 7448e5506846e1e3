# A deletion by a label got 503 during reindexing

Found by a model tester.

**Symptom.** After an upgrade, a deletion by `client:7` failed until its documents were indexed again.

**Cause.** The search for partly matching archives adds the marker of members, which depends on the analysis.

**Fix.** All members share the labels, so a query of labels has no partial match, and skips that search.

**Tests.** `a_new_analyzer_delays_the_queries_that_labels_do_not_decide` in `crates/sealdex-client/src/tests/reindexing.rs`.
