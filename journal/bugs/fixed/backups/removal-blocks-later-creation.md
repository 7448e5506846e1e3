# A removal in an older backup blocked a newer backup's group and provider

Found by two model testers.

Remove a group and the provider, back up, create them again, back up, and restore both into a standby. Both were missing, without
a warning. Without the provider, a key whose person had never signed in read every document.

**Cause.** A group's tombstone was its name, and the provider's a constant.

**Fix.** Each creation of a group, provider or rule gets a random ID, which edits keep and the tombstone includes. The ID is assigned when the bucket is
encoded, because the attempts of one request must have equal digests. A restore warns of each entry that it skips, and skips the keys of persons
if it skips the provider.

**Cost.** The directory has formats 4 and 5, which are 2 and 3 with these IDs. For an entry of an earlier release, that release's tombstones
cannot tell one creation from another, so they still block it, now with a warning.

**Tests.** `removal_in_an_older_backup_does_not_block_a_later_creation`, `key_of_a_person_is_not_restored_without_the_provider`.
