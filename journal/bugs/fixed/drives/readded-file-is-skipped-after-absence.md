# A file that was stored again after a delete and a move was skipped after one absence

Found by a model tester. The second release had stored it.

**How it showed.** A document was deleted, its file renamed, and `add` stored it again. The file was then absent for one `--sync --delete`. After its return, each `--sync` reported it as
deleted, with exit status 0. So it did for a file whose hard link had been deleted and removed.

**Cause.** The record of the delete stayed at the old source. Only the new document overrode it, and only while that document existed.

**Fix.** An upload removes the records of other paths that had its inode and have no document (`Instances::revoke_deletions`). It does not if the command sees a second link, which may be the deleted
file. If `add` removes the last document of an inode that still has such a record, it marks the inode. That file fails when it returns, because it may be either link.

**What failed.** Removing the old time outright made a later copy look like the only file with that time, so it was skipped. The time now stays counted, as after any move.

**Tests.** `file_that_was_stored_again_after_its_delete_is_stored_after_an_absence`, `returning_link_of_a_deleted_file_is_refused` and
`copy_of_a_deleted_file_that_was_added_after_a_move_is_stored` in `crates/sealdex/tests/cli/sync_instances.rs`.
