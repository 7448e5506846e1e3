# No query matched a label with a double quote

Found by a model tester.

**Symptom.** `add -k 'tag:"keep forever"'` stored the quotes. `search 'tag:"keep forever"'` found nothing, and a deletion that
excluded that label took the document.

**Cause.** The parser removes every double quote, and has no escape. The label's reading without quotes had bridged that, until
all readings became variants, which only walls and holds match.

**Fix.** A label is also indexed without its double quotes (`remove_label_quotes`), so searches and grants reach it, and a quoted
`date:` label dates its document. A removal still names the stored string. A hold of an earlier release ignores such a label
without a name in its exclusions, as it did then.

**Rejected.** A separate term that only quoted operands match: `client:"acme"` and `client:acme` would select different
documents, and no grant could name the label.

**Cost.** One more term for such a label. `size:5` also matches the label `size:5"`, as in the third release.

**Tests.** `a_query_and_a_grant_match_a_label_with_double_quotes` in `crates/sealdex-client/src/tests/label_meanings.rs`.
