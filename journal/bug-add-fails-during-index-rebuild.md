# `sealdex add` fails during the index rebuild after an upgrade

Found by a model tester.

**How it showed.** It exits with the 503 of a search, while puts succeed.

**Cause.** `add/stored.rs` searches for the stored files of its directories.

**Fix.** `add` prints that it is waiting, and its retry timeout starts only when the gateway no longer reports a rebuild or a
reindexing.

**Other options.** Without the search, a moved file would lose its labels, and a new one its directory's walled label.

**Test.** `test_add_waits_for_the_index_rebuild` in `tests/known_bugs/test_backups.py`. It replaces a test that expected success
while the rebuild could never end.
