# What a restore and a retry may bring back

The options were compared by reasoning and tests, not by timing.

## Labels that were added after the backup

A restore replaced each document with its version in the backup, so a document that had been put behind a wall since became
readable. The first guess was that held labels were lost too. They were not: the hold check stopped the restore with 409.

| Option | Flaw |
|---|---|
| Refuse the restore | recovery fails exactly in clusters that use walls |
| Skip such documents | their content is not recovered |
| Keep all stored labels | a restore cannot undo a wrong change of labels |
| Keep the labels that a wall or a hold names (chosen) | it reads the old records that the resident index cannot decide |

Labels are merged when a part is built, so the import's fingerprint is that of the backup in every attempt. The publication
compares again at the catalog version that it expects, and the part is rebuilt if a label has appeared. A deleted document has no
stored version, so it returns with the labels in the backup.

## Keys that an earlier release revoked

Those releases wrote no tombstones, so a key that is in their backup and not in the cluster may be revoked or foreign. Skipping
all such keys would break recovery into a new cluster. So they are installed only if the cluster has no other state of those
releases. The format byte of the directory's buckets tells an upgraded cluster from a new one without a further commit, and one
tombstone carries that fact through backups. Holds are always installed, because skipping a foreign one would expose its documents.

## A retried creation of a key

A secret that derives from the idempotency key alone would come back after its revocation if a script reused that key. Replacing
the secret on each retry would let a late attempt invalidate the one that the client holds. So the entry stores a random salt, and
the secret derives from it and from the idempotency key, which is scoped to the caller's credential.
