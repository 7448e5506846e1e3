# A moved deleted file returned if its last edit was stored through a link

Found by the seeded model test of `add` (seed 258).

**How it showed.** `add d/link` stored a file behind a symbolic link, and `add d --sync` stored its edit. Its document was deleted and the file moved. The next `--sync` stored it, with exit status 0.

**Cause.** The modification time was recorded for the document's source, and the origin of the bytes for the command's spelling of it. `list_deleted_versions` needs both for one source.

**Fix.** `Recorder::add_version` records the origin in both spellings if they differ.

**Test.** `file_that_was_edited_under_another_spelling_stays_deleted_after_a_move` in `crates/sealdex/tests/cli/sync_instances.rs`.
