# An edit of a moved file drops the label changes of its old document

Found by a model tester.

**How it showed.** A moved file's old document stayed for a night, the file was edited, and the old document got a walled label.
`--sync --delete` deleted it with exit status 0, and the walled people found the file.

**Cause.** The link between the two documents found its target by the old SHA-256, and was removed when that target was replaced.

**Fix.** Once a moved file is stored, `add` marks that version as the target of a move. A link to a marked version outlasts an
edit, and is resolved by the ID.

**Other options.** Resolving every link by its ID would copy labels to an unrelated document: the one at the new path after a
failed upload, or a new file at the old path.

**Test.** `label_changes_of_the_old_document_reach_a_moved_file_that_is_edited` in `crates/sealdex/tests/cli/sync_moves.rs`.
