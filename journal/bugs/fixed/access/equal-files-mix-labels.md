# Equal files that moved together got each other's labels

Found by a model tester.

**How it showed.** After a directory was renamed, two matters' equal files had both matters' labels, so a deletion by label
selected the other's.

**Cause.** A moved file got the labels of all vanished documents with its bytes.

**Fix.** It gets those of the documents with the longest common end of the path, then the longest common start. A walled label of
a document that no file inherits from fails the files with its bytes.

**Other options.** Giving walled labels to all equal files would leave the same wrong deletion for exactly those labels.

**Cost.** None known.

**Test.** `equal_files_that_move_together_keep_their_own_labels` in `crates/sealdex/tests/cli/sync_deletions.rs`.
