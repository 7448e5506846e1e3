# A moved file was skipped as deleted although nobody had deleted a document

Found by a model tester. It was a regression of [the tombstones](moved-deleted-file-returns-after-path-reuse.md), and was never released.

**How it showed.** A stored file moved, and a copy at its old path was added by another spelling of its ID. Each `add --sync` then skipped the moved file with exit status 0. A restricted caller's
`add` of that copy did the same if the document was hidden from it.

**Cause.** `Instances::add_tombstones` took a version that the command did not see for a deleted one. A command for single files sees only the documents with their IDs, and none that is hidden.

**Fix.** Before it writes a tombstone, `add/tombstones.rs` searches the file's directory for a document of that version. A tombstone skips its file only if the same unrestricted command has skipped
that inode. Any other fails the file, and the advised `add FILE` removes it.

**Other options.** A listed directory alone is no proof: a user may have deleted the old document of a finished move. Writing no tombstone in doubt lets a deleted file return.

**Cost.** One search for each directory in which a copy replaces a file without a visible document. After `add FILE` for such a copy, a moved deleted file fails until it is removed, or stored and deleted again.

**Tests.** `moved_file_is_stored_if_a_copy_at_its_old_path_gets_a_second_id`, `moved_file_is_not_skipped_after_a_writer_has_missed_its_hidden_document` and, for what must stay,
`skipped_file_stays_skipped_if_the_same_command_stores_a_copy_at_its_old_path` in `crates/sealdex/tests/cli/sync_instances.rs`.
