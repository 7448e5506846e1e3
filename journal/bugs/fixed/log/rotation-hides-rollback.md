# A key rotation hides a rollback from a new gateway

Found by a model tester.

**How it shows.** A rotation starts and a delete is acknowledged while one server of three is down. Another returns with a disk from
before the rotation, and a new gateway serves the deleted document, although it reaches the intact server.

**Cause.** The survey decrypted the deposited heads with the keys of the rolled-back state, and ignored those of a later epoch.

**Fix.** It also tries each installed key in the epoch that the version byte of the deposit names. Taking an unknown version for evidence
would let one liar stop every start.

**Test.** `new_gateway_refuses_a_log_that_lacks_a_head_of_a_later_key_epoch` in `crates/sealdex-client/src/tests/rollback_evidence.rs`.
