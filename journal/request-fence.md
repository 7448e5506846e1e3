# One fence for every command

**Problem.** A request ID covered one command. Changes by query, restores and membership changes committed others, and
checked for a finished retry only beforehand. A pause of 60 ms between that check and the commit deleted 1,500 new documents.

## With an idempotency key

| Option | Verdict |
|---|---|
| Check the replica, and rely on each command's own compare-and-swap | Misses a retry that changes other documents; membership has no version |
| Number a request's commands, so that a retry takes the next number | A request that outlasts the deduplication window loses its first numbers |
| **Each step names the final command's ID, and servers reject it once that has applied** | Chosen. Gateways run the same check on the chain |

The log takes only a `FencedProposal`, from an `Attempt` or from the closed `Maintenance` enum. Two gaps are not closed by type:
`send_proposal` takes a raw proposal, and a publication is maintenance if its caller says so. Clippy keeps the gateway from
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
