# After four setting conflicts, an update could follow its caller's revocation

Found by a model review.

**Cause.** To keep writes of settings from starving updates, the fifth proposal had no condition, so its check only preceded the commit.

**Fix.** Every proposal of an update has the condition. After 64 conflicts in a row it gets 503, and has not applied. Only a publication without a
caller, such as a seal, still drops the condition.

**Test.** `update_never_follows_its_revocation_however_many_settings_precede_that` in `crates/sealdex-client/src/tests/commits.rs`.
