# An open import postpones the purge past its deadline

Found by a model review.

**How it shows.** While an import is receiving its body and a shard is due to split, the segment of a deleted document is not
replaced.

**Cause.** The merge policy plans nothing for the runs below that shard, and the scheduler postpones the split while an import
is open.

**Fix.** The policy plans each overdue run that the split does not take along.

**Cost.** Such a run may be rewritten shortly before the split's outputs merge with it.

**Test.** `overdue_run_does_not_wait_for_a_split_above_it`, and `test_purge_continues_while_an_import_is_open` in `tests/known_bugs/test_purge.py`.
