# Replaced disks were never refilled while the other servers had under 4 GiB free

Found by a model tester.

**How it showed.** Five servers accepted uploads, two got new disks, and no object was repaired. `status --check` passed.

**Cause.** Every repair had to leave four times the reserve of an upload.

**Fix.** The repair of an object that is not durable has [the reserve of an upload](../../../decisions/storage/disk-reserves.md). `status`
shows a server that is too full for other copies as `nearly_full`.

**Test.** `test_new_disks_are_filled_beside_nearly_full_ones` in `tests/known_bugs/test_full_disks.py`.
