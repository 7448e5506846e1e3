# One fence for every command

**Problem.** A request ID covered one command. Changes by query, restores and membership changes committed others, and
checked for a finished retry only beforehand. A pause of 60 ms between that check and the commit deleted 1,500 new documents.

## With an idempotency key

| Option | Verdict |
|---|---|
| Check the replica, and rely on each command's own compare-and-swap | Misses a retry that changes other documents; membership has no version |
| Number a request's commands, so that a retry takes the next number | A request that outlasts the deduplication window loses its first numbers |
| **Each step names the final command's ID, and servers reject it once that has applied** | Chosen. Gateways run the same check on the chain |

The log takes only a `FencedProposal`, from an `Attempt` or from the closed `Maintenance` enum. Clippy keeps the gateway from
beginning a second attempt.

## Without one

| Option | Verdict |
|---|---|
| Derive the request ID from the content | Servers would see equal requests, and put, delete, put would lose the last |
| Drop a put whose document was written after its arrival | The arrival is only bounded, so this loses writes |
| **Fingerprint = PRF(content, random ID); gateways test the commands since the arrival** | Chosen. The update is guarded, which makes the test atomic |

An equal request between the arrival and the first barrier may be earlier or later. After a wait of 50 ms that gives 503 if
the documents have changed since. This needs clocks, as any answer without a key must. The monotonic clock omits suspension,
so the wall clock counts too. The price: a put without a key runs a barrier, and waits for an import's publication.

## Restores

Walls and holds go in first. Removals leave tombstones, which backups carry. Three mistakes:

- All tombstones were one setting. Revoking and creating 6,000 keys took 480 s at full scale. Locally, 1,000 revocations by
  64 clients take 6.1 s with one setting and 0.4 s with 1,024.
- A wall whose name was taken was skipped, and a model audit read its documents. It is now added under another name.
- A retry of a half-done delete by query got a count mismatch. Accepting any smaller count would delete new matches,
  so each step masks its count in its fingerprint, and the retry sums those.

## Tests

The route test fails if steps lose their fence, and if repeats are ignored. The tests of suspension, restore order, tombstones
and the backup's snapshot each failed with that fix switched off. The HTTP test of a held file's import did not: imports now
extract the text first. Only a put through the Rust client reaches that rule, and such a test did fail without it.

## Imports of several chunks

The fence compared whole inputs, which an import does not have when it publishes an early chunk. Two tests showed the result. Without a
shared key, a late chunk brought back a deleted document. Even with one, a late chunk put an ID's first line over its last, between the retry's last
publication and its acknowledgment.

| Option | Verdict |
|---|---|
| Hashes of the input's prefixes at powers of two | Up to 49 KB in the setting, to spare a rare 503 |
| Compare only with finished imports | Misses the second fault |
| **Register the first document before publishing; the later import wins** | Chosen. It costs one more command for each import |

Two different imports with the same first document, one of them in chunks, now conflict, and the earlier must run again.

## The type's two gaps

The log's key now authenticates only a `FencedProposal`, so no route to the leader takes another. A publication is maintenance only
if the replica shows a seal or a merge as its session's task.

## The stall of 42 s

It was seen with six loops of imports while gateways were killed or paused, and its record is gone, so this cause comes from reading. An update waits for
an import's publication, that for a seal, and the next import for the update's session. Each dead owner costs the session timeout of 10 s, in series.
The writer's own retries end after 5 s, and cannot add up to that. Those three sessions now expire after 3 s while they block a request. Closing them at once is as
safe, but would discard the builds of a gateway that is merely busy. An update also has one deadline, which covers its waits for locks.
