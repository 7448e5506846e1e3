# Weekday files in weekday order restored the previous week

Found by a model tester. Fixed for new backups, and **still open** for chains whose files all have format 2 or 3.

**How it showed.** On the second Tuesday, `restore sunday ... saturday` exited with 0 and gave last Saturday's state, without this week's documents, wall and hold.

**Cause.** The restore compared only generations, which ascend in that order too.

**Fix.** A backup records the time of its snapshot, and the restore refuses a base that is newer than the last file. An incremental backup's time is above that of
its bases whatever the clock says, so a wrong clock cannot make a chain unrestorable. A file of an earlier format counts as older than all others.

Refusing files with different chain IDs was rejected, because [the files after a failed night](bug-failed-night-breaks-later-backups.md) need just that mix.
The log's index was rejected, because a chain can continue in another cluster.

**What remains.** Formats 2 and 3 record no time. Their manifests can show that two files are of different chains, but not which is newer: a document that one lacks may have been
added or deleted in between. Refusing every such mix would make those after a failed night unrestorable, and copying changes modification times.

**Cost.** Format 4 has one more entry.

**Test.** `restore_refuses_a_base_that_is_newer_than_the_last_file`. `test_restore_notices_newer_files_of_the_third_release` in `tests/known_bugs/test_backups.py` is marked as expected to fail.
