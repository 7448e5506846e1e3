# A restore removed the target's own group and directory rule

Found by a model tester, in the fix that made backups carry removals.

Two upgraded clusters each had a group `staff`. One removed it, and its backup then removed the other's.

**Cause.** An entry of an earlier release has no creation ID, so its tombstone hashed only the name, but was taken for an exact identity.

**Fix.** Such a tombstone blocks a restore of the entry and warns, but removes nothing. Hashing the settings too was rejected: two clusters can have equal rules.

**Cost.** As in earlier releases, a standby keeps such a group until an admin acts on the warning.

**Test.** `removal_of_a_released_group_removes_no_group_of_another_cluster`.
