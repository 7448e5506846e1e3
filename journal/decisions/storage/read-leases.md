# Read leases

## Problem

Timers stood in for readers, so [reads failed or stalled all searches](../../bugs/fixed/storage/readers-lose-their-snapshot.md) when a
purge or a slow load outlasted them. Before: 6 of 11 term reports got 503 beside a compaction, and one get stalled searches for 17 s.

## Design

Every kind of read already held an `Arc<CatalogView>`, so that is the pin, and no reader has code of its own. A download adds the pin
of the catalog at its start. Each client sends all servers its pinned catalogs, every 2 s and when they change. The reply has the
versions that any client pins, and a catalog is free once a majority says so.

- A server lists a file as garbage unless a pin lies between the file's session and its removal. So one long reader keeps its own
  catalog, and not everything after it.
- A purge waits for the pins of earlier catalogs. It then deletes what was garbage *when it began to wait*, because a concurrent merge
  makes new garbage that has readers. That needed a listing with a cursor: kept files could otherwise fill each listing of 2,000.
- A content dies only through a publication. So a collection waits for the same pins after its mark, and no reader needs old packs.
- An owner frees a replaced index when no version that listed its run is pinned.
- A transition has no time limit. Its cost is the sealed updates that the snapshot cannot drop, so it ends by their size.

Two times remain, and neither guesses how long a read takes. A lease expires after 15 s without a renewal, for dead gateways. A server
also keeps each file that long, for leases that it lost in a restart or has yet to get. And a pin ends after a sixteenth of the purge
deadline, 90 minutes by default, which is half of the schedule's least slack.

## Options that were rejected, by reasoning only

| Option | Why not |
|---|---|
| Repeat each read on the new catalog | A report that outlasts the time between two merges never ends, and a slow gateway still waits for its load |
| A session in the log for each read | Two commands for each search with hits |
| One permanent session for each gateway | An fsync a second on every server of an idle cluster |
| A lease only once a catalog is replaced | A purge cannot tell a late lease from none, so it would wait 15 s each time |
| Gateways ask each other before they delete | Rust clients have no address, and gateways that are cut off from each other still read |
| One lowest index for each client | An export would keep all garbage of its hours |

## Wrong guesses

- Exports and streams of IDs first held their pins, and an existing test of scans then waited in its purge. Both now drop them: a
  scan's session keeps the records, and the IDs are in memory.
- A test expected the output of the next merge to be unpinned, and hung in some runs. A lease covers it, if the merge opened its session
  while the pinned catalog was current.

## Results

One run each on a busy machine: before with a release build, after with a development build.

| Script | Before | After |
|---|---|---|
| Term reports beside three compactions | 2 of 8 failed | 0 of 9 |
| Pages of 1,000 hits with excerpts beside compactions | 2 of 86 failed | 0 of 337 |
| Excerpts beside imports, puts and compactions | 503 within 11 s | none failed in 90 s |
| Hits during a load at 40 Mbit/s | failed for 20 s | 0 of 386 failed |
| A get after a compaction, at 40 Mbit/s: the longest search | 17.65 s | 0.06 s |
| Divided gateways, one at 16 Mbit/s: the longest search | 5.99 s | 0.16 s |

`compact` now returns only after the slow gateway's load, so that script's get no longer overlaps the load. A Rust test covers that case.

## Costs

- `compact`, a key rotation and a collection wait for the slowest reader of an earlier catalog, a slow download too, and for 15 s after a
  gateway has died. A Rust program that keeps hits or a pinned request while it compacts waits for itself until the pin ends.
- Replaced files and owners' replaced indexes stay for as long as they are pinned.
- One small message for each client and server every 2 s, and two for each publication (calculated).
- Servers see for how long a gateway still reads a replaced catalog. Any pin shows that, by the time of the deletion.
- Before cluster version 11 there are no leases. A purge then waits for nobody, as before, and a searched segment is kept for 15 s
  instead of up to 60.
