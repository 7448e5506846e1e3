# A citation such as `2A:14-1` was read as a label

Found by a model tester.

**Symptom.** `search 'N.J.S.A. 2A:14-1'` found nothing, a hold on `2A:14-1` covered nothing, and `NOT 2A:14-1` excluded nothing.

**Cause.** The fix for `401k:closed` took every name with a letter for the name of a label.

**Fix.** No rule tells `4Q:2001` from the label `401k:2019`. A query refuses such a form with both spellings (`check_citations`): a name and
a value that both start with a digit, a number with unspaced script, or a name with `(` or an inner `@`. In an argument with spaces
it is part of the phrase.

**Cost.** The label `401k:2019` is written `"401k":2019` in a query. `keywords` has no quotes, so there it matches the label or the
phrase, as `10:45` does and as in the third release.

**Tests.** `a_citation_with_a_colon_is_not_taken_for_a_label` in `crates/sealdex-text/tests/query_readings.rs`.
The extra match in `keywords` is still open: a case of `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py` is marked as expected to fail.
