# Brackets, full-width forms and invisible characters hid operators

Found by a model tester.

**Symptom.** `client:acme AND [lease OR rent]` returned other clients' documents. `rent -draft` with U+200B before the
hyphen, or a full-width hyphen, returned only drafts.

**Cause.** The lexer made these characters part of an operand, and the analyzer then dropped them as punctuation.

**Fix.** Invisible characters before a term are skipped. Other brackets are refused if an operator or a label is inside or
applies to them. Each operand is also respelled with ASCII syntax and spaces, and refused if that spelling has an operator or
a label (`hidden_operators.rs`). This covers `a,-draft`, `--draft`, `-tag:x-`, `(a OR b)-draft`, `-'work product'` and
`[client:acme]` too.

**Rejected.** Folding full-width forms before lexing would turn the pasted `原告：张三` into a label that nothing has, and `（株）日立`
into two terms. Removing all invisible characters would change emoji and Persian labels.

**Cost.** Chinese or Japanese text with a full-width colon needs its quotes.

**Tests.** `other_brackets_around_an_operator_are_refused` and `an_operator_or_label_inside_an_operand_is_refused` in
`crates/sealdex-text/tests/query_readings.rs`.
