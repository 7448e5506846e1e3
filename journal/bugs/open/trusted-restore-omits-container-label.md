# A restore with `--trust-labels` returns a member without its container's label

Found by a model tester. **This is still open.**

**How it shows.** After a backup, a message is deleted, and then its mailbox gains a walled label. `restore --trust-labels` keeps that label on the mailbox, but the message returns without it,
and callers behind the wall find it. Without the option, the message is [quarantined](../../../docs/backup.md#quarantine).

**Cause,** inferred from that behavior. A restore keeps the walled labels of the version that each document replaces. A deleted member has none, and does not take its container's.

**Test.** None in the project.
