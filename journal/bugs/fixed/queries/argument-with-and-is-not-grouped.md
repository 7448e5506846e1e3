# A search argument with AND is not one operand

Found by a model tester.

**How it showed.** `search lease NOT 'draft AND unsigned'` runs `(lease NOT draft) AND unsigned`, while an argument with OR is
grouped.

**Cause.** `query/arguments.rs` adds parentheses only for OR.

**Fix.** An argument that is a query by itself is grouped if an operator in an adjacent argument takes it. Grouping every argument would refuse
`a OR b 'NOT c'`.

**Test.** `an_operator_takes_a_whole_argument` in `crates/sealdex-text/tests/query_readings.rs`.
