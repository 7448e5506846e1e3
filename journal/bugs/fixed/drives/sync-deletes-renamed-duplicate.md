# A rename onto a deleted duplicate lost the file

Found by a model tester.

**How it showed.** A labelled file was renamed to a path whose equal document had been deleted. The run skipped the path and
deleted the old document.

**Cause.** A skipped file is no failure, so nothing stopped the deletion.

**Fix.** A vanished file whose bytes are only at a skipped path fails and keeps its document. The message names the command for
each meaning, and after `add PATH` the next run copies the labels.

**Other options.** Treating the path as the target of a move looks the same as removing the second of two equal files, and would
then bring back a document that was deleted for retention. Inode numbers would tell them apart, but are not stable on network
shares.

**Cost.** The nightly command has exit status 1 until someone decides.

**Test.** `rename_onto_the_path_of_a_deleted_duplicate_keeps_the_document` in `crates/sealdex/tests/cli/sync_deletions.rs`.
