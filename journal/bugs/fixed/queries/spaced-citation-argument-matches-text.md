# An argument such as `'party(s):Acme Corp'` also matches text

Found by a model tester.

**How it showed.** The search returns documents that only have those words. Without the space, the same label is refused as
ambiguous.

**Cause.** `split_spaced_label` sees no label in such a name, so the argument becomes a phrase before `check_citations` runs.

**Fix.** An argument whose first word may be a label or a citation is refused with both spellings.

**Cost.** `'2A:14-1 et seq'` needs double quotes too.

**Test.** `an_argument_that_may_be_a_label_with_an_unusual_name_has_both_spellings` in `crates/sealdex-text/tests/query_readings.rs`.
