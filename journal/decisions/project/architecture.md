# Architecture

## One log, not a Raft group for each shard

The promise is that any minority of all servers may be lost. With groups of three, two lost disks
out of 40 can lose acknowledged data. One group of 40 voters keeps the promise, and a prototype
showed that it is fast enough: 800 proposals a second committed at 9 ms p50 and 18 ms p99 with one
round in flight (16 and 51 ms without pacing), and it saturated at 12,000 to 17,000 a second on the
leader's bandwidth. So anything large bypasses the log, as an erasure-coded object.

## Who publishes seals and merges

A seal resolves a delete against run A while a merge replaces A. One of them must notice.

| Option | Cost |
|---|---|
| One fenced committer to which other gateways hand their builds | Gateways must talk to each other, and the role must move when its holder pauses |
| Compare-and-swap on the catalog version, by any gateway | A conflict repeats the deletion step, not the build |

The second was chosen. There is a publication every few seconds and the step takes milliseconds.
Sessions claim tasks only to avoid duplicate work.

## Deletions when a segment is lost

The starting design kept unresolved tombstones for segments that were unreachable during a seal.
That is a second kind of deletion for every search to handle. It turned out to be unnecessary: each
run already has a durable manifest of hashes, which is readable whenever a majority is up. A seal
asks the segment first and reads the manifest if that fails. Deletions name ordinals, which a rebuild
keeps, so no deletion set ever needs translating after a rebuild.

## Encrypting objects, not contents

The first plan gave each content its own key, so that repacking could copy ciphertext. But a server
would then see the same bytes move from an update into a shard, and see which bytes did not move.
Encrypting whole objects in 16 KiB blocks hides both, and serves records, contents, large batches and
deletion deltas with one mechanism.

## Access checks that race with writes

A restricted API key reads a document, checks it and replaces it. Another put may wall the document
off in between. Servers cannot detect the conflict, since they do not see IDs.

| Option | Verdict |
|---|---|
| Reject the update if any other update intervened | Starves: about 8 updates arrive during one check at peak |
| Conflict tags that servers compare | Puts ID equality into the log at rest |
| A lock in the log | Serializes all restricted writers |
| Put the restriction and the read index in the encrypted update; every reader skips the operation if a later version fails the restriction | Chosen |

All readers must reach the same decision, so the conflicting put must still be in the tail. A seal
therefore cuts the tail exactly at the index of its session, and the state machine rejects an update
whose read index precedes that cut.
