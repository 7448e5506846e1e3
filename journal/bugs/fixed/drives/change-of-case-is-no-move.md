# A rename that changes only the case leaves the old document, and its labels, behind

Found by a model tester, by reading.

**How it showed.** On a case-insensitive share, the file would be stored again without its labels, and the old document never
deleted.

**Cause.** A file counted as vanished only if a lookup of its old path failed.

**Fix.** It has also vanished if that path is not listed, and has the inode of a listed path that differs only in case.

**Test.** `rename_that_changes_only_the_case_is_a_move` in `crates/sealdex/tests/cli/sync_moves.rs`. It imitates such a share with
a hard link that appears after the listing; no real one was tested.
