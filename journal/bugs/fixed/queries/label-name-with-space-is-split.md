# `search 'matter no:1042'` misses that label

Found by a model tester.

**How it showed.** The argument is read as `matter AND no:1042`, and only a hint says that neither matches. `'"matter no":1042'`
finds the label.

**Cause.** By reading, an argument is taken for one label only if its first word has the colon.

**Fix.** Refusing the form would also refuse `'lease client:acme'`, which is a usual query. So `search` first counts the documents with the label
that such an argument spells, and refuses the argument with both spellings if the caller can see one.

**Cost.** One more search for such an argument.

**Test.** `test_argument_that_spells_a_label_with_a_space_in_its_name_is_refused` in `tests/known_bugs/test_queries.py`.
