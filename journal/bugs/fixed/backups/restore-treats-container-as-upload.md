# An import or a restore treated a container as an upload

Found by model testers.

| Trigger | Result |
|---|---|
| A mailbox grew after the backup | The restore deleted its 5 newer messages, without a warning |
| The container's labels differed | Their difference overwrote the restored members' labels, also walled ones |
| The restore failed, or the archive had a skipped copy | A split created members without their labels, or a deleted file's copy |
| The attachments were expanded after the backup or the export | The whole message returned, with its walled attachment |
| A standby's mailbox was older than the backup's hold | 409, although no held message changed |
| The container's deletion was still running, or a put replaced it | The container was `complete` with 2,000 or 0 of 20,000 members |

**Cause.** `replace_container` derived a change of the members from the difference between the stored container and the line. A job also took the
deletes that a pending change derives for those of users.

**Fix.** [`copy_record`](../../../decisions/files/copied-containers.md) replaces only the line's own record. `set_container_preconditions` makes a job
omit members only together with their container.

**Tests.** `crates/sealdex-gateway/tests/http/imported_containers.rs`, and `crates/sealdex-client/src/tests/imported_containers.rs`.
