# A prefix of an amount never matches in a field

Found by a model tester. **This is still open.**

**How it shows.** `name:$5*` misses the file "Invoice $500.txt", which `$5*` finds.

**Cause.** `term.rs` does not skip the field's tag before it tests for a currency symbol.

**Fix to try.** Skip the tag.

**Test.** `test_prefix_of_amount_matches_file_name` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
