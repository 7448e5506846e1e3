# The advised command for a mailbox stores a deleted message

Found by a model tester.

**How it showed.** `--sync` had skipped a deleted message in a mailbox, and the printed `--moved-from` stored it.

**Cause.** Only `--sync` skipped deleted members. The advised `--keyword` and `--allow-missing-labels` had the same effect.

**Fix.** `--moved-from` skips them too, and the other commands for a container are printed with `--sync`.

**Test.** `moved_from_keeps_a_skipped_message_deleted` in `crates/sealdex/tests/cli/sync_safety.rs`.
