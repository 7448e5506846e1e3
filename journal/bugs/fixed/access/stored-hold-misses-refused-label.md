# A stored hold on `client:Acme Corp` covered one meaning, and was not flagged

Found by a model tester.

**Symptom.** After the upgrade, `hold create` refused that form and `401k:open,closed` with two spellings. A stored hold in either form did
not cover the label `client:acme corp` or `401k:closed`, and `hold list` gave no warning.

**Cause.** Only one of the parser's three kinds of ambiguity was expanded, and the check of command-line arguments was not applied.

**Fix.** `list_spellings` resolves all of them.

**Cost.** A stored hold does not record whether it came from the API, so `client:acme lease` from there is flagged too.

**Tests.** `a_stored_query_has_both_meanings_of_a_refused_label` in `crates/sealdex-text/tests/query_readings.rs`.
