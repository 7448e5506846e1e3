# A lying majority may leave a gateway in a key epoch whose keys it lacks

Found by a model review.

**How it shows.** Two gateways propose different next keys, and the servers show both proposals to one of them. It applies the
first, whose key it lacks, and goes on with the keys of the previous epoch.

**Cause.** `check_keys` in `log/verified_sync.rs` checks only the end of a reply, although `apply_commands` may stop earlier,
and `follow_state` returns silently without keys.

**Fix.** A reply records the indexes whose states lack keys. If it has any, it is first applied to a copy, and refused whole if an invalid
command would stop it at one of them. A check at each rotation would be wrong: a gateway with only the new key must pass through the rotation to its end.

**Test.** `invalid_command_leaves_no_replica_in_an_epoch_without_keys` in `crates/sealdex-client/src/log/model_tests/missing_keys.rs`.
