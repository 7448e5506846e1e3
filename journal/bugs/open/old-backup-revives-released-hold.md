# A backup of format 1 or 2 brings back a hold that its own release had released

Found by a model review. **Open: no restore can decide it.**

Those releases recorded neither a hold's release nor, in a backup, its cluster or time. Take two histories in the second release, with one master key:

1. Cluster A places the hold `settled`, writes the backup, and releases the hold.
2. Cluster B has the same documents, places `settled` and writes the backup. Cluster A places and releases an unrelated hold.

After a purge and the upgrade, A has the same documents and an empty list of holds with the same version in both. The backups differ only in random values. The restore must omit the hold after the first, and place it after the second.

| Answer | Wrong because |
|---|---|
| Omit the hold | After the second, documents under a hold in force can be deleted, which cannot be undone |
| Refuse the restore | After both, the documents of a valid backup are lost, and an admin has no hold to release |
| Place the hold | After the first, deletes get 409 until an admin releases it again |

Where the product cannot tell whether a deletion is right, it refuses the deletion. That is the third answer, and the only one that loses nothing. The restore names each such hold in a warning if the cluster has data of those
releases. Once it is released again, it stays released.

`test_hold_that_the_second_release_released_stays_released` in `tests/known_bugs/test_backups.py` is marked as expected to fail.
