# `sealdex add` fails during the index rebuild after an upgrade

Found by a model tester. **This is still open.**

**How it shows.** It exits with the 503 of a search, while puts succeed.

**Cause.** `add/stored.rs` searches for the stored files of its directories.

**Fix to try.** Wait for the rebuild.

**Test.** `test_add_works_during_the_index_rebuild` in `tests/known_bugs/test_backups.py`, marked as expected to fail.
