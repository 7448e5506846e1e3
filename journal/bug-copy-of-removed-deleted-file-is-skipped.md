# A copy was skipped if its original was deleted and removed before the next synchronization

Found by a model tester. The second release had stored it.

**How it showed.** A misfiled file was copied with its modification time into the right matter, and its document and the original were deleted. Each `add --sync` reported the copy as deleted, with exit status 0.

**Cause.** `classify_file` took a file for the deleted one if no other source had had its bytes and its time, even with a new inode on the same volume.

**Fix.** Such a file fails, and the message has the command that stores it. Storing it would be wrong for a moved deleted file that a restore, or a mount that numbers inodes anew, has given a new inode.
On another volume it still counts as moved, since `mv` copies and removes there.

**What failed.** The refusal alone failed every moved deleted file after a restore. `add` now records the path at which it has skipped one, and recognizes it there with any inode. That also keeps such
a file deleted if it has copies, which a restore had undone. It records no version there, because a restricted caller skips a hidden file too.

**Cost.** One fingerprint for each path of a moved deleted file. One that both moves and gets a new inode between two commands fails until it is removed, or stored and deleted again.

**Tests.** `new_inode_is_a_move_only_on_another_volume` and `moved_file_stays_skipped_after_a_restore` in `crates/sealdex/tests/cli/sync_instances.rs`.
