# A prefix of an amount never matches in a field

Found by a model tester.

**How it showed.** `name:$5*` misses the file "Invoice $500.txt", which `$5*` finds.

**Cause.** `term.rs` does not skip the field's tag before it tests for a currency symbol.

**Fix.** `can_match_prefix` skips the tag.

**Test.** `a_prefix_of_an_amount_matches_in_a_field` in `crates/sealdex-client/src/tests/spellings.rs`.
