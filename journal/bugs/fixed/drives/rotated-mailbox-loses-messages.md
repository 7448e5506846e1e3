# Rotating or moving a mailbox deletes messages and their labels

Found by a model tester.

**How it showed.** A grown mailbox failed under its new name while the same run replaced its document. One that was renamed over another lost its labels, or
revived that one's deleted message. The first printed `--moved-from` deleted the older mailbox.

**Cause.** Mailboxes were matched by metadata, only at new paths, and no check covered replacements.

**Fix.** A mailbox moves to the file with all its messages. The safety check refuses every other request that would drop the members of a container, and
`--moved-from` overwrites one only with `--replace`.

**Test.** `mailbox_follows_its_messages_and_no_advice_deletes_another` in `crates/sealdex/tests/cli/sync_safety.rs`.
