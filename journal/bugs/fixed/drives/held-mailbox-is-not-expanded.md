# `--expand-attachments` silently skips a held mailbox

Found by a model tester.

**How it showed.** The command exited with 0, and expanded nothing.

**Cause.** A held document with equal bytes was never uploaded.

**Fix.** With that option, mail is uploaded, and the gateway names the hold.

**Test.** `held_mailbox_that_cannot_be_expanded_fails` in `crates/sealdex/tests/cli/sync_safety.rs`.
