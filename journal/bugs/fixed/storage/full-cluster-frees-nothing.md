# A cluster with full disks never freed what was then deleted

Found by a model tester.

**How it showed.** Three quarters of the files were deleted with 200, and no byte was freed. `compact` failed, and the purge's age stayed
under 4 s.

**Cause.** Uploads and the tasks that free space had one reserve. The periodic purge recorded its time although no seal had succeeded.

**Fix.** [Each task has its reserve](../../../decisions/storage/disk-reserves.md). The purge's age includes the time that a deletion has
waited for its seal.

**Test.** `test_full_cluster_refuses_puts_and_frees_what_is_deleted` in `tests/known_bugs/test_full_disks.py`.
