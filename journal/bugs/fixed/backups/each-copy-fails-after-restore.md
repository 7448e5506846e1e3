# After a restore, each later copy of a stored form failed

Found by a model tester. It was never released.

**How it showed.** One copy of a form had a deleted document and stayed in place. After a restore of the drive, `add --sync` failed for each later copy that kept the modification time.

**Cause.** The deleted version kept its old instance, which might have moved. `classify_file` took each new file for it, although a move within one volume keeps the inode.

**Fix.** That doubt applies only to a file on another volume, or on one without birth times, where no inode can tell. Those still fail, and `add FILE` stores each.

**Test.** `copy_of_a_stored_file_is_stored_after_the_restore_of_an_equal_deleted_file` in `crates/sealdex/tests/cli/sync_instances.rs`.
