# After a rotation and a recovery from the same bundles, an incremental backup cannot be restored

A model tester found this.

**Symptom.** A cluster of four or more servers has rotated its key. A full backup to a store, a label change and an
incremental backup follow. All disks are lost, the same bundles start a new log, and the backup is restored. The next
`backup --since` succeeds, but its restore fails with "the backup's parts have 2977 of its 3000 documents".

**Cause.** The recovered cluster has the old ID, so `plan_backup` accepts the base. Its lookup keys derive from the new
master key, so each document has another shard. `list_needed_versions` reads only the manifests that overlap the part
of a base, and misses the relabeled documents.

**Fix.** A part refers only to a part of a base whose shard overlaps its own, and stores each other document again. That
needs no new field, and also repairs a chain that has such a backup, from the next one on. A backup that was already
written this way still cannot be restored.

**Test.** `test_incremental_backup_after_a_rotation_and_a_recovery_restores` in `tests/known_bugs/test_recovered_chains.py`.
