# A search argument with AND is not one operand

Found by a model tester. **This is still open.**

**How it shows.** `search lease NOT 'draft AND unsigned'` runs `(lease NOT draft) AND unsigned`, while an argument with OR is
grouped.

**Cause.** `query/arguments.rs` adds parentheses only for OR.

**Fix to try.** Group every argument that has an operator.

**Test.** `test_argument_with_and_is_one_operand` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
