# Weekday files in weekday order restored the previous week

Found by a model tester.

**How it showed.** On the second Tuesday, `restore sunday ... saturday` exited with 0 and gave last Saturday's state, without this week's documents, wall and hold.

**Cause.** The restore compared only generations, which ascend in that order too.

**Fix.** A backup records the time of its snapshot, and the restore refuses a base that is newer than the last file. An incremental backup's time is above that of
its bases whatever the clock says, so a wrong clock cannot make a chain unrestorable. A file of an earlier format counts as older than all others.

Refusing files with different chain IDs was rejected, because [the files after a failed night](failed-night-breaks-later-backups.md) need just that mix.
The log's index was rejected, because a chain can continue in another cluster.

**Formats 2 and 3** record no time, and nothing in two such files shows which is newer: a document that one lacks may have been added or deleted in between.
So the restore refuses where there is evidence against the given order, and the message has both readings: end the list earlier, or pass `--assume-order`.

- An incremental backup includes exactly those of its versions that its base lacks. The gateway checks that for each two adjacent files.
- If last Saturday added nothing, its file passes that check, as a day that deleted this week's documents would. So the command also refuses a base that was modified over 10 minutes after the last file.
  Without that tolerance, nearly every copied chain would be refused.

An earlier attempt rejected refusing, because the files after a failed night are such a mix. They now need the option. A list passes unnoticed only if it is a valid chain in its contents and has lost its modification times.

**Cost.** Format 4 has one more entry. For an old chain, the gateway holds the versions of two incremental files, and finds a mismatch only after it has installed the last file's walls and holds.

**Tests.** `restore_refuses_a_base_that_is_newer_than_the_last_file`; `test_restore_notices_newer_files_of_the_third_release` and `test_restore_notices_a_later_modification_of_an_untimed_base` in `tests/known_bugs/test_backups.py`.
