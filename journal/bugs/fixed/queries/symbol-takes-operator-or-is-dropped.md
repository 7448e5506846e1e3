# A symbol took an exclusion, or was dropped from a conjunction

Found by a model tester.

**Symptom.** `lease NOT § IV` returned exactly the documents that cite § IV. `client:acme $$$` returned all of the client's
documents, although `$$$` is a label.

**Cause.** Two rules guessed at symbols: one skipped seven of them before a digit, and the other dropped every such clause of
a conjunction.

**Fix.** One pass decides (`symbols.rs`). `§`, `¶`, `#` and `©` belong to the next term. Punctuation of running text, such as
`&`, is dropped unless an operator applies to it. A symbol that adjoins no term is a label. Any other is refused with both
spellings.

**Rejected.** Dropping any symbol that a term follows would still lose the label of `client:acme $$$ lease`, and the negation
of `a ! b`.

**Cost.** Unquoted text with a lone `–`, `/` or `=` gets 400.

**Tests.** `an_operator_applies_to_the_term_after_a_section_sign` and `a_symbol_is_a_label_or_a_separator_or_refused` in
`crates/sealdex-text/tests/query_readings.rs`.
