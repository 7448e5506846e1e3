# Some walls on lists and conjunctions do not protect a document

Found by a model tester. **This is still open.**

**How it shows.** A wall on `m&a:6|7` hides no second value. One on `client:acme "project falcon"` misses the variant `client:
acme`. Under one on `secret "project falcon"`, a writer can remove the label `secret`.

**Cause.** `list_label_readings` continues only the names that `split_label` accepts. `list_covering_queries` widens only single
terms. `build_compound_query` takes only terms with a colon for labels.

**Fix to try.** Use one rule for label names everywhere, and widen and protect each term of a conjunction.

**Test.** `test_wall_on_a_list_or_conjunction_hides_its_variants` and
`test_writer_cannot_remove_a_plain_label_of_a_walled_conjunction` in `tests/known_bugs/test_access.py`, marked as expected to
fail.
