# Among equal files, a similar path outweighed the inode

Found by a model tester.

**How it showed.**

- Two equal files moved, and one got the other's labels because it had taken that one's name.
- A file moved, its new document was deleted, and it moved again before `--delete` had removed the first document. `add --sync` stored it.

**Cause.** Moves were paired by path alone, and the inode only added exceptions for deleted files. One of them took an inode with both a deleted and a stored document
for a hard link.

**Fix.** The inode decides first, in `add/moves.rs` and in `add/moved_deletions.rs`, and paths are compared only among what it leaves open. An inode with both kinds of document
is that of a link only if it has more paths than deleted documents.

**Cost.** If one hard link is renamed while another, whose document was deleted, is removed, the file is skipped and `--delete` asks what to do with its old document.

**Test.** `equal_files_keep_the_labels_of_their_inodes` in `crates/sealdex/tests/cli/sync_moves.rs`, and `inode_outweighs_a_more_similar_path` and
`deleted_file_with_an_unfinished_move_stays_deleted_when_it_moves_again` in `sync_evidence.rs`.
