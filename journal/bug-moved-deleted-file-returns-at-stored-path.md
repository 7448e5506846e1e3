# A deleted file returns if it moves to the path of a document

Found by a model tester. **This is still open.**

**How it shows.** The document of `a.txt` is deleted. `b.txt` becomes `c.txt`, and `a.txt` becomes `b.txt`. `add --sync` stores the deleted bytes as `b.txt`, with exit status 0,
although the file has kept its inode and its modification time.

**Cause.** `find_moved_deletions`, `list_deleted_versions` and the planner consider only files whose ID has no document. Any other changed file is an edit of its document.

**Fix to try.** Fail a changed file that has the inode, the bytes and the time of a deleted one. Skipping it would leave the outdated document at its path. The seeded model
in `tests/cli/sync_model.rs` accepts the edit in `insert_moved_file`, and must then stop doing so. No fix was built.

**Test.** `test_file_that_moves_to_the_path_of_a_document_stays_deleted` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
