# `upgrade status --wait` approved a server with an empty disk

Found by a model tester.

**How it showed.** Three servers restarted in turn on empty directories, each after the command had succeeded. 47 to 50 of 50 contents were
lost.

**Cause.** The command had its own test of readiness, which read only the log.

**Fix.** `status` and `upgrade status` share one count of the losses that the data tolerates (`status/redundancy.rs`). No server is ready
while the stored files would not survive the loss of one.

**Test.** `upgrade_status_approves_no_restart_until_an_emptied_server_has_its_files` in `crates/sealdex-client/src/tests/safe_losses.rs`.
