# An argument such as `'party(s):Acme Corp'` also matches text

Found by a model tester. **This is still open.**

**How it shows.** The search returns documents that only have those words. Without the space, the same label is refused as
ambiguous.

**Cause.** `split_spaced_label` sees no label in such a name, so the argument becomes a phrase before `check_citations` runs.

**Fix to try.** Refuse it with both spellings.

**Test.** `test_argument_with_a_space_and_an_unusual_label_name_matches_no_text` in `tests/known_bugs/test_command_line.py`,
marked as expected to fail.
