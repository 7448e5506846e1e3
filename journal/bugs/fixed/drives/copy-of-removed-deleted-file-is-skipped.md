# A copy was skipped if its original was deleted and removed before the next synchronization

Found by a model tester. The second release had stored it.

**How it showed.** A misfiled file was copied with its modification time into the right matter, and its document and the original were deleted. Each `add --sync` reported the copy as deleted, with exit status 0.

**Cause.** `classify_file` took a file for the deleted one if no other source had had its bytes and its time, even with a new inode on the same volume.

**Fix.** Such a file fails, and the message has the command that stores it. Storing it would be wrong for a moved deleted file that a restore, or a mount that numbers inodes anew, has given a new inode.
On another volume it still counts as moved, since `mv` copies and removes there.

**What failed.** To spare moved deleted files that refusal after a restore, `add` skipped any inode at a path where it had skipped one before. That [lost new copies](new-file-is-skipped-at-marked-path.md).

**Cost.** After a restore, a moved deleted file fails until it is removed, or stored and deleted again.

**Tests.** `new_inode_is_a_move_only_on_another_volume` and `new_inode_at_the_path_of_a_skipped_file_is_refused` in `crates/sealdex/tests/cli/sync_instances.rs`.
