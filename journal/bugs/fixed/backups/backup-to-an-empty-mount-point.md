# A backup finishes on a gateway's own disk

**How it showed.** A directory store was the mount point of a share, which one gateway had not mounted. If that gateway claimed the plan, no other could read it.
So it ran every task, and the job finished with no file on the share.

**Cause.** Any existing directory counted as the store.

| Option | Verdict |
|---|---|
| The gateway that gets the request writes a token, which every task must find | That gateway may be the one without the mount |
| The cluster records an ID that the first backup writes | The first backup may go to the mount point, and a replaced share needs a command |
| Require a mount point, or another device than the data directory's | Refuses a local directory, and accepts the empty volume of a container |
| **A marker file that the operator creates** | Chosen |

**Fix.** A backup needs `.sealdex-store` in the directory: at the request, before each task, and after each file. A gateway without it leaves the job to the others, and the job shows the cause. A restore needs no marker.

**Cost.** One `touch` for a new store. A mount that is lost during a task can leave that task's files on the local disk, where no backup refers to them.

**Tests.** `gateway_with_an_empty_mount_point_writes_no_backup` and `backup_waits_for_a_store_that_is_unmounted_during_its_plan` in `sealdex-gateway`.
