# An admin behind a wall replaced hidden documents through a restore

Found by a model tester.

A put, a batch and an import got 403, but a restore put an old version back.

**Cause.** The handler never read the caller's restriction.

**Fix.** A restore gets 403 if any wall applies to the caller. The built-in key is behind no wall, so someone can always restore.

**Test.** `admin_behind_a_wall_cannot_restore`.
