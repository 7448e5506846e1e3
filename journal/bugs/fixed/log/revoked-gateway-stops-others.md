# A revoked gateway stopped the others

Found by a model tester.

**How it showed.** After `accept-loss`, the admin revoked the lost gateway. When its machine booted, the other gateway answered 500
`log_diverged`.

**Cause.** Servers refused a revoked gateway, but gateways still compared its heads with their log.

**Fix.** A revoked gateway's heads and deposits are ignored, also those that arrive before the first state.

**Test.** `head_of_a_revoked_gateway_is_ignored_before_and_after_the_first_state` in `crates/sealdex-client/src/tests/rollback_evidence.rs`.
