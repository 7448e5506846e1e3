# `search 'matter no:1042'` misses that label

Found by a model tester. **This is still open.**

**How it shows.** The argument is read as `matter AND no:1042`, and only a hint says that neither matches. `'"matter no":1042'`
finds the label.

**Cause.** By reading, an argument is taken for one label only if its first word has the colon.

**Fix to try.** Refuse the argument with both spellings.

**Test.** `test_argument_that_spells_a_label_with_a_space_in_its_name_finds_it` in `tests/known_bugs/test_command_line.py`,
marked as expected to fail.
