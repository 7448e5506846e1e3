# A backup of format 1 or 2 brings back a hold that its own release had released

Found by a model review. Open.

Those releases recorded neither a hold's release nor, in a backup, its cluster. So "this cluster released the hold" and "the hold comes from another cluster, or is newer"
leave the same data, and no restore can tell them apart. Skipping the hold would let held documents be deleted, so it is placed.

The restore now names each such hold in a warning if the cluster has data of those releases. Once it is released again, it stays released.

`test_hold_that_the_second_release_released_stays_released` in `tests/known_bugs/test_backups.py` is marked as expected to fail.
