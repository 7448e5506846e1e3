# Renaming a directory brings back its deleted documents

Found by a model tester.

**How it showed.** The next `add --sync` stores the unchanged files again under their new paths, without a warning.

**Cause.** `add` looks for a deleted document only by the file's path.

**Fix.** `add` records each file's modification time with its bytes and its source, and removes that record before it replaces or
deletes the document itself. `--sync` skips a new file with the bytes and the time of a record whose path and document are both
gone from the given directories. If an equal file with a document moves at the same time, the most similar path continues that
document.

**Other options.** The bytes alone would skip, for ever, a form that a later matter uses again, and an earlier version that is
restored under another name. The inode does not survive a move between volumes.

**Cost.** One fingerprint for each file. A deletion under an earlier release is recognized after a move only if one `--sync` ran
before it.

**Test.** `moved_file_stays_deleted_but_equal_files_are_stored` and
`earlier_version_that_nobody_deleted_is_stored_at_another_path` in `crates/sealdex/tests/cli/sync_evidence.rs`, and the seeded
model. Four tests of walls expected such a file to fail under `--sync`. They now expect that it is skipped, and still that it
fails without `--sync`.
