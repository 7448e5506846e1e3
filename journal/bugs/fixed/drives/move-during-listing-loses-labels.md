# A file that moved during the listing lost its labels

Found by a model tester.

**How it showed.** A file moved into a directory that had been listed already. Its document was deleted, and the next run stored
it without labels.

**Cause.** Only the old path was checked again before the deletion.

**Fix.** The directories are listed again first. A new or changed file with the length of a vanished one is hashed, and fails if
it has those bytes, so nothing is deleted.

**Cost.** A second listing, without reads, in each run that deletes.

**Test.** `file_that_the_listing_missed_keeps_its_labels` in `crates/sealdex/tests/cli/sync_deletions.rs`.
