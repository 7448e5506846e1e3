# A restore dropped a person's former names

Found by two model testers.

A wall names a person's former address. If she signed in to the new cluster before its restore, the wall no longer applied.
A later holder of a name who signed in first got that name's exceptions.

**Cause.** The restore skipped a person whose ID existed.

**Fix.** It merges the two entries: all names, the sign-outs of both, and the name and groups that changed last, for which
a person now has a time. A name is owned only if both entries say so, and whoever the backup does not list as its first holder loses it.
Letting the backup also grant ownership was rejected: an older backup of the target could then undo the correction.

**Cost.** If both holders of a name signed in before the restore, the wrong one first, neither has the exception. A wall can name the ID.

**Test.** `sign_in_before_a_restore_escapes_no_wall_and_gains_no_exception`.
