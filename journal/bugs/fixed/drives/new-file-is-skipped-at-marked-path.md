# A new file was skipped at a path where an equal deleted file had been

Found by a model tester. It was never released.

**How it showed.** A copy of a form was deleted, renamed, skipped and removed. A later copy of the form at that path, or the form itself, was skipped with exit status 0.

**Cause.** `add` recorded the path of a skipped file, so that it would recognize that file after a restore. `classify_file` took any inode with those bytes and that time for it.

**Fix.** The record also has the instance, and skips only that. A new inode at that path fails, because a restore and a new copy look alike.

**Other options.** Removing the record once a command has seen the path empty misses a file that is replaced between two commands. Skipping it if no other source had its bytes misses a form from outside the drive.

**Cost.** Two fingerprints for each path of a moved deleted file. After a restore, each such file fails until it is removed, or stored and deleted again.

**Test.** `new_inode_at_the_path_of_a_skipped_file_is_refused` in `crates/sealdex/tests/cli/sync_instances.rs`.
