# The backup of an earlier release did not bring a deleted message back

Found by a model tester.

**How it showed.** A message was deleted after the upgrade. The restore of the backup from before it succeeded without a warning, but the message stayed
deleted, and the mailbox's bytes were deleted again.

**Cause.** That backup has only the whole file, so no line replaced the record of the deletion, and the split obeyed it as that of an upload does.

**Fix.** The split of a restored file without lines for its members ignores those records. The members return with the protected labels that they had.

**Test.** `backup_of_an_unexpanded_container_brings_a_deleted_member_back`.
