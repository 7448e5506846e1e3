# A removed walled directory fails the files of every later new directory

Found by a model tester. **This is still open.** The previous release did not have it.

**How it shows.** The documents of a directory with a walled rule are deleted, by `sealdex delete` or by `--sync --delete`, and then the directory is
removed. From then on, each `add --sync` fails the files of every new directory without labels in that drive, even under `--public`. The message
advises to give them the closed matter's label, and does not name the remedy, `sealdex rule remove`.

**Cause.** `settle_vanished_rules` in `sync/rule_moves.rs` records a directory as left only while it still has documents, and only if no new directory
appears in the same run.

**Test.** `tests/known_bugs/test_moved_rules.py`, marked as expected to fail.
