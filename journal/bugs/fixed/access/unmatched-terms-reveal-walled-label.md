# `unmatched_terms` reveals the labels of walled archives

A model tester found this.

**Symptom.** If all members of an archive were walled, a walled caller's `explain` told its label from an absent one.

**Cause.** `has_sampled_match` accepted the container itself as a sample, although no search returns it.

**Fix.** A sample must also pass the wall around containers and deleted members.

**Test.** `test_explanation_does_not_reveal_the_label_of_a_walled_archive` in `tests/known_bugs/test_queries.py`.
