# A moved deleted file returned after its old path was reused

Found by model testers.

**How it showed.** A document was deleted and its file moved. `add --sync` stored that file again, with exit status 0, after any of these:

- another file at the old path was synchronized twice, and then deleted and moved too. This was a regression of [the fix for copies](copy-of-moved-deleted-file-is-skipped.md),
- a second source had had its bytes and its modification time, and another file took the old path,
- a copy of it was stored at the old path, or
- it moved back to the old path, after another file had been there.

**Cause.** Times were recorded for each version, which is a source with one SHA-256, but inodes only for each source. The next file at the path dropped the inode, or located the shared
source. A new document of the same version stood for all its files.

**Fix.** `add/instances.rs` records the inode for each version, so a file with other bytes does not touch it. Before a version without a document is stored again, its other inodes get
tombstones, which [skip or fail their files](moved-file-gets-false-tombstone.md). A file that returns to its own reused path fails, because an overlapping command that saw a file vanish can leave the same records.

**Wrong guess.** The first fix kept a source's inode while the command saw the moved file. A command for only the old directory still dropped it. That rule now only keeps the inode's labels.

**Cost.** One more fingerprint of 16 bytes for each file, and one more key in the existing lookups. The time was not measured.

**Tests.** `test_moved_files_of_a_reused_path_stay_deleted`, `test_moved_file_of_two_sources_stays_deleted_after_path_reuse` and
`test_moved_file_stays_deleted_after_a_command_for_its_reused_path` in `tests/known_bugs/test_command_line.py`. `moved_file_stays_deleted_if_a_copy_is_stored_at_its_old_path` and
`deleted_file_that_returns_to_its_reused_path_is_refused` in `crates/sealdex/tests/cli/sync_instances.rs`.
