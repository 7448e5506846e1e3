# `$0` misses `$0.00`, and `$2` finds a 2 before a redacted amount

Found by a model tester.

**How it showed.** `$0` and `$0.00` do not match each other. `$2` finds "Year 2 $[***]".

**Cause.** `amount.rs` removes the leading zero before the zero cents, and gives a `$` to the preceding number unless a digit
follows.

**Fix.** Zero cents without a whole part are `0`. A separate currency symbol before a placeholder, such as `[***]`, `____` or `.50`,
belongs to that. One or two asterisks are none, because they are also a footnote or Markdown.

**Cost.** A reindexed document keeps its former words, on which a wall may depend. So `$2` still finds such a text of an earlier release until it is stored again.

**Test.** `zero_and_redacted_amounts_are_read` in `crates/sealdex-client/src/tests/spellings.rs`.
