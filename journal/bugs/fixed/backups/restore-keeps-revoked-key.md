# A newer backup did not revoke a key that an older one had installed

Found by a model review.

After a standby had restored both backups, the revoked secret worked there, and a new key of the same name was skipped.

**Cause.** A backup's tombstones only blocked later restores.

**Fix.** They also remove the keys, groups and rules that they identify, before the first document. The provider is replaced or removed
after the last one: in between, a key whose person is unknown would have been unrestricted.

An earlier release's tombstone of a group or the provider is only a name, and the entry may have been created again after that backup. So it removes nothing, and
gives a warning. A released hold stays in force too, with a warning: an admin who empties the old cluster after a move must not release the new one's holds.

**Test.** `newer_backup_removes_the_access_that_an_older_one_gave`.
