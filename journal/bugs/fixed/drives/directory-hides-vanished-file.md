# A directory hid the vanished file whose name it took

Found by a model tester.

**How it showed.** The document was never deleted, and the file that had moved into the directory got no labels.

**Cause.** Any entry at the path counted as the file.

**Fix.** A directory does not.

**Cost.** None.

**Test.** `file_whose_path_is_now_a_directory_has_vanished` in `crates/sealdex/tests/cli/sync_deletions.rs`.
