# A name that is not UTF-8, or a dangling link, blocks every deletion of a drive

Found by a model tester. **This is still open.**

**How it shows.** A drive has a file with a Latin-1 name, or a link without a target, such as an editor's lock `.#memo`. Each `add --sync --delete` reports it as failed,
and keeps the documents of all vanished files. `add FILE --skip` fails too, so only renaming or removing it helps. A named pipe fails every night as well, but blocks nothing.

**Cause.** Both count as unreadable paths (`sync/walker.rs`), to which any vanished file may have moved. For a link that is needed: its target may be a share that is not mounted.

**A possible fix.** Hash the file with such a name, and keep only the documents that it may continue. Let `--skip` record a link or a pipe.

**Test.** `test_unreadable_name_does_not_block_deletions` in `tests/known_bugs/test_drives.py`, for such a name and for a link after `--skip`.
