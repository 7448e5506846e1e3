# A new link made a synchronization delete another directory's documents

Found by a model tester.

**How it showed.** An inbox was archived with `add`, and its files were removed. Someone linked it into the drive, and the drive's
`add --sync --delete` deleted all 30 documents, with exit status 0.

**Cause.** Every spelling of a linked directory is listed, and every listed document without a file counted as vanished.

**Fix.** A document is deleted, and counts for the check of a lost mount, only if its source is under a given directory, or its ID
is a path under one that leads to its source. The others remain evidence. A vanished one with a walled label refuses new files
only under its link, because it is never deleted and would otherwise block the drive for good.

**Other options.** A prefix test on the ID alone fails for `add .`, whose IDs all start with `./`. My first model step expected an
archive to survive when the link itself is the given path. That path is the target directory, so its documents are deleted.

**Test.** `new_link_deletes_no_document_of_its_target` in `crates/sealdex/tests/cli/sync_deletions.rs`, and `archive_file` in the model.
