# Two backups with one name both finished, and one was lost

Found by a model tester. It was in no release.

**How it showed.** Two clusters shared a store, and started a backup with the same name at the same time, as two nightly schedules would. In 1 of 8 tries both jobs finished, and the later `index` replaced the earlier.

**Cause.** The plan looked for the files of another job before it had written any.

**Fix.** It looks again after it has written its own. Both jobs may then fail. A conditional put of the index would let one finish, but only after all the work, and needs hard links in a directory.

**Test.** `backup_fails_if_another_takes_its_name_during_its_plan`, which fails without the fix.
