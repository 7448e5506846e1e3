# A deleted file returned if it moved to the path of a document

Found by a model tester.

**How it showed.** The document of `a.txt` was deleted. `b.txt` became `c.txt`, and `a.txt` became `b.txt`. `add --sync` stored the deleted bytes as `b.txt`, with exit status 0,
although the file had kept its inode and its modification time.

**Cause.** `find_moved_deletions`, the planner and the lookup of interrupted uploads considered only files whose ID has no document. Any other changed file was an edit of its document.

**Fix.** All changed files are classified alike. One that would be skipped at a free path fails at the path of a document, and the message has the command for each outcome.

**Other options.** Skipping it would leave the outdated document at its path. Deleting that document would be wrong too if the user has replaced a final version with a deleted draft on purpose.

**Cost.** `--delete` deletes nothing until someone runs one of the two commands.

**Tests.** `deleted_file_at_the_path_of_a_document_is_refused`, `deleted_file_of_an_interrupted_command_is_refused_at_the_path_of_a_document` and, for ordinary edits,
`copy_of_a_deleted_file_replaces_a_document` in `crates/sealdex/tests/cli/sync_instances.rs`. The seeded model in `sync_model.rs` no longer accepts such a move as an edit. It accepts
each refusal only for a file that a delete has left without a document, and whose history has the named cause.
