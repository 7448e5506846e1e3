# A wall on a label hid documents with one of its words

Found by a model tester.

**How it showed.** A stored wall on `matter:lease w/ the city` hid every document with the word `the`, and one on `subject:sale or lease`
every document with `lease`. The third release hid only labels.

**Cause.** A denied keyword also hides what a search for it finds, and an invalid search what each operand finds. Both rules took the ordinary words
of a label's value for operators.

**Fix.** A *plain label* is a name and a value without quotes, search fields or further labels (`query/rule.rs`). It is never split into operands, and its `or`,
`and/or` and `not` are words. The readings of the third release, such as the items `subject:sale` and `subject:lease` of that list, are unchanged, so no stored wall hides less than it did there.
A new plain label with one of these words is refused (`journal/bugs/fixed/queries/denied-keyword-hides-too-few-terms.md`). That includes `OR`, because a rule is stored in lower case.

`from:`, `to:`, `name:` and `date:` are fields, so `to:smith or jones` remains a search. `and` remains an operator too: it hides only documents that also have the label before it.

**Cost.** A program that denies such a label must put it in quotes, also when it saves a stored wall again.

**Test.** `a_wall_on_a_label_with_an_operator_word_hides_no_word_of_it` in `crates/sealdex-client/src/tests/label_meanings.rs`.
