# A citation such as `2A:14-1` was read as a label

Found by a model tester.

**Symptom.** `search 'N.J.S.A. 2A:14-1'` found nothing, a hold on `2A:14-1` covered nothing, and `NOT 2A:14-1` excluded nothing.

**Cause.** The fix for `401k:closed` took every name with a letter for the name of a label.

**Fix.** No rule tells `4Q:2001` from the label `401k:2019`. A query refuses such a form with both spellings (`check_citations`): a name and
a value that both start with a digit, a number with unspaced script, or a name with `(` or an inner `@`. In an argument with spaces
it is part of the phrase.

**Cost.** The label `401k:2019` is written `"401k":2019` in a query.

**In `keywords`,** which has no quotes, `401k:2019` still matched the text "401k 2019". A refusal would break programs with such labels, and taking
every such keyword for a label would miss `2A:14-1`. It is now only a label, unless its name is a title of digits and one letter (`may_be_section`).
A [later fix](label-with-year-matches-text.md) tells `10k:2019` from `4Q:2001`.

**Tests.** `a_citation_with_a_colon_is_not_taken_for_a_label` in `crates/sealdex-text/tests/query_readings.rs`.
`keywords_match_the_spellings_of_compounds_and_abbreviations` in `crates/sealdex-client/src/tests/spellings.rs`.
