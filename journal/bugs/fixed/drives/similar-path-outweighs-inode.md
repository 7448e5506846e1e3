# Among equal files, a similar path outweighed the inode

Found by a model tester.

**How it showed.**

- Two equal files moved, and one got the other's labels because it had taken that one's name.
- A file moved, its new document was deleted, and it moved again before `--delete` had removed the first document. `add --sync` stored it.

**Cause.** Moves were paired by path alone, and the inode only added exceptions for deleted files. One of them took an inode with both a deleted and a stored document
for a hard link.

**Fix.** The inode decides first, in `add/moves.rs` and in `add/moved_deletions.rs`, and paths are compared only among what it leaves open. A document that an earlier
command has linked to a later path no longer counts as the inode's own.

**Wrong guess.** The first version took an inode for deleted unless it had more paths than deleted documents. One of 60 seeds of the model test showed that this
skips a file that was stored again after its delete, at its next move.

**Test.** `equal_files_keep_the_labels_of_their_inodes` in `crates/sealdex/tests/cli/sync_moves.rs`, and `inode_outweighs_a_more_similar_path`, `file_with_a_later_document_than_its_deleted_one_is_stored_after_a_move` and
`deleted_file_with_an_unfinished_move_stays_deleted_when_it_moves_again` in `sync_evidence.rs`.
