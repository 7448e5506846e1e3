# An open import postpones the purge past its deadline

Found by a model review. **This is still open.**

**How it shows.** While an import is receiving its body and a shard is due to split, the segment of a deleted document is not
replaced.

**Cause.** The merge policy plans nothing for the runs below that shard, and the scheduler postpones the split while an import
is open.

**Fix to try.** Plan an overdue run by itself if the split does not take it, or do not postpone such a split.

**Test.** `test_purge_continues_while_an_import_is_open` in `tests/known_bugs/test_purge.py`, marked as expected to fail, not
strictly, since timing decides.
