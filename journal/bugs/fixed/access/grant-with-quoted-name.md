# A grant of a label with a quoted name reached no document

**Found by** a model tester.

**How it showed.** A search refuses `401k:2019` and prescribes `"401k":2019`. A key that required
that spelling was created and found nothing. The previous release found the document.

**Cause.** `parse_required_keyword` removed the quotes of `"label"` and `name:"value"` only, so
`"name":value` was stored with its quotes.

**Fix.** `QuotedNameLabel` substitutes a plain name, the usual rules read the value, and the name is
restored. So a list, a range or a space after the colon is refused as after any other name. Only
removing the quotes was rejected: `"401k":a,b` would have become one label that reaches nothing.

**Cost.** None. The previous release stored such a keyword without quotes, so nothing is migrated.

**Tests.** `required_keyword_*` in `crates/sealdex-text/tests/quoted_names.rs`.
