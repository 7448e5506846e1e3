# `status` counted a server that could store no file as intact

Found by a model tester.

**How it showed.** `files/` of one server was read-only. It had no `fault`, and `status` tolerated a loss after which every upload failed.

**Cause.** The probe read only the free space.

**Fix.** After a failed creation, the probe creates a file, and fails until that succeeds.

**Test.** `server_that_cannot_create_files_counts_as_lost` in `crates/sealdex-client/src/tests/safe_losses.rs`.
