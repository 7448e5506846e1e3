# Searching the tail outside the snapshot's lock

## Problem

Each batch searched the tail for all its searches under the snapshot's read lock. The index bounds a search for terms, but `client:*`, a wide range, a date, or a wall on a phrase tests every
record. The next update then waited for the write lock, and every request waited behind it. With 8,000 unsealed documents, one multi-search of 256 times 30 field tests stalled another user's searches and puts
for 24.7 s, also after its client had left. A page in date order decoded every record of the tail under the lock too.

## Options

| Option | Verdict |
|---|---|
| Defer field tests as phrases are | One more case. Each search would still copy every record of the tail under the lock, and walls would stay there |
| Capture the layers of `TailRecords` for each batch, as term reports did | A reader would index new writes under the lock, and each match would need a lookup in each layer |
| Estimate the work beforehand | It hashes each term twice for each index. A bound for a wall on a phrase is the whole text, although its words nearly always decide it, so ordinary walled searches would count as large |
| A time limit | It cannot refuse one expensive test before that starts, and no test could be deterministic |
| **A capture in constant time, and a count of steps** | Chosen |

## Design

- Each put has the index of the write that superseded it, so a capture is one pointer and one log index. `Tail` has no search method any more: only `CapturedTail` has.
- The dates for pages in date order are a persistent map that each update extends.
- Each search reads the capture in its own task, and pays for each leaf before it evaluates it: one step for a term, and more for each label or 16 bytes that a test reads.
  After 131,072 steps it becomes a large search of the greatest weight, and continues at the same index on a blocking thread, which checks for cancellation at each leaf.
- A walled search looks up its denied terms in the tail's index if they are fewer than a quarter of the record's, and all its other walls share one decoded record.

With that multi-search, the other user's slowest search took 0.04 s and its slowest put 0.08 s, in one run of a development build.

## Costs

- A write allocates 24 bytes and updates two more maps. A search that waits for a permit keeps the tail of its snapshot.
- A field test of a whole tail of more than about 5,000 documents with four labels (calculated) now counts toward its user's limit of large searches.
- Seals, scans and relocations still copy the tail's list of records under the lock. That is linear in the tail, and no request can multiply it.
