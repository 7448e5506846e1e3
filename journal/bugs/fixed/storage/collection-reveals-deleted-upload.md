# A collection tells servers which upload of a pack was deleted

A model tester found this.

**Symptom.** Servers identified 9 of 9 deleted uploads in a pack of 40, by subtracting the pack's new size from its old one.

**Cause.** `Collection::live_bytes` was exact, and the log has the stored size of each upload.

**Fix.** From cluster version 11 the command has [the padded size of the new object](../../../decisions/storage/padded-pack-sizes.md), which servers see anyway.

**Test.** `collection_logs_only_the_padded_size_once_the_upgrade_is_finalized`.
