# Black-box test of the page file, rebalancing, backup jobs and imports

A model tester that had written none of this code read the changes, and ran the release binary of `e9a5a675` as real processes on one loaded machine, with data in memory. Each scenario ran once or twice.
Six writers put and deleted files of 300 bytes to 150 KB. Each ID then had to have its last acknowledged content, or a later unacknowledged one. Restores were compared by their exports.

| Subject | Faults | Result |
|---|---|---|
| Page file | 8 power losses of all processes under load, on 1 and on 5 servers. Only fsynced bytes stayed, and random sectors of the page file's other writes, which 5 of the 16 had | 6,489 acknowledged updates, none lost |
| Page file | The file deleted, truncated, replaced with an old copy, and at a size limit. Then a lost disk | None of 4,724 lost. After all were deleted, no page remained by the purge deadline |
| Rebalancing | On 7 servers: an empty disk, two old ones, flipped bytes, another server's fragments, a size limit, 20 kills, and in one run two added servers. Then 3 of 7 or 4 of 9 destroyed | None of 8,008 lost. `compact` left no page |
| Imports | All 5 disks replaced in turn, each with the kill of another server, while the body arrived. Then 2 destroyed | All 3,385 texts were exact |
| Upgrade from `d5e956bc` | A backup at the first start, and 7 incremental ones under load | The 3 that were restored had the released IDs and texts, and all members |
| Chains of 6 backups, in a store and as files | Label changes and their reversal, edits, deletes, a mailbox and a drive | The 6 restores equaled their snapshots |
| Jobs, in a directory and on MinIO | Kills of all gateways, pauses of 12 s in the plan, the parts and the completion, a key rotation, and a size limit | All finished, with equal exports |
| Damage | Each file of a chain flipped, cut or swapped | Refused with its cause, or not needed and the restore was exact. No wrong document |
| Walls, holds, the quarantine and a revoked key | The same history, restored from a store and from files | Equal labels and access |

| Found | State |
|---|---|
| [A container's change missed later members](../bugs/fixed/backups/container-changes-during-restore.md), which disclosed or revived them | Fixed |
| The same [after a failed restore](../bugs/fixed/backups/repeated-restore-omits-container-label.md), and for [an early delete](../bugs/fixed/backups/early-delete-misses-restored-members.md) | Fixed |
| [Two backups with one name](../bugs/fixed/backups/concurrent-backups-share-name.md) | Fixed |
| One of two gateways had an empty mount point as its store. 1 of 8 full backups finished on its own disk | Fixed: a store now needs its marker file |

Not tested: a real full disk or power loss, a server that lies in its replies, and more than 75 MB in a backup. The kills in a job's plan and completion may have come after them; the pauses did not.
