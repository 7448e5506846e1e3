# The delayed index of a canceled backup replaces that of a later backup

A model tester found this.

**Symptom.** The put of `nightly/index` stalls on its way to S3. The operator cancels the job, deletes the directory
and takes `nightly` again, which succeeds. Then the first put arrives, and the restore reports the backup as missing or
incomplete. Pausing the gateway did not show it in three runs, because the task is fenced first.

**Cause.** `write_index` in `sealdex-gateway/src/backup/stored_files.rs` is an unconditional put, to the only name that
jobs share.

**Fix.** A job also writes the index into its own directory. A reader whose index names a deleted job takes the copy
whose files exist. A conditional put would need hard links on a file share, and support in each S3 clone.

**Test.** `test_delayed_index_of_canceled_backup_keeps_a_later_backup_restorable` in `tests/known_bugs/test_restore_limits.py`.
