# Imports in one pass, and incremental backups

All figures are single runs of release builds with one server on tmpfs, on a shared 32-core machine with a load
average of 60 to 110. Compare CPU seconds; the wall times are only indications.

## One pass

**Problem.** An import held two chunks of 768 MiB in memory, so eight imports took 8.5 GiB. Each chunk of each gateway
added a run to every shard: 50,000,000 documents left 1,034 segments, and each document was built twice.

Building a shard once needs all of its documents in one place first.

| Option | Verdict |
|---|---|
| Stage the records as objects on the servers, and build later | A new kind of state that must be pinned, repaired and purged |
| Send the whole input to every gateway, which keeps its shards | Eight times the traffic |
| Spool by shard on the gateway's disk, and let the client ask for each ID's range of hashes | Chosen |

The spool also bounds memory, and keeps a file with an invalid line from being stored in part. If the disk is
full or missing, the import publishes small chunks instead of failing. A gateway that receives only a range of hashes
extrapolates the total from it, so all gateways choose the same depth without talking.

`sealdex import` of 1,200,000 documents with 76 million pairs, through two gateways:

| | Segments at the end of the import | Until no merge is due | Gateway CPU |
|---|--:|--:|--:|
| Version 0.1 | 6 | 65.9 s | 151.6 s |
| Now, with the verified segment format | 2 | 34.3 s | 88.7 s |

A pipe cannot be read twice, so it still goes in batches of 256 MiB, and merges follow. 50,000,000 documents were
only simulated, in the planner's test: 64 runs and no merge.

## Memory

A task reserves its whole estimate before it starts, because growing a reservation can deadlock.

| Import | Gateway's peak | Note |
|---|--:|---|
| 1,000,000 documents, 64 million pairs | 5,406 MiB | Both shards were built at once, as the budget allowed |
| 18,630 court opinions, 513 MB, 19 million pairs | 2,818 MiB | |
| Eight at once, each 790 MB and 6 million pairs, under a data limit of 10 GiB | 3,193 MiB | The budget was 6 GiB. All succeeded |

**A wrong guess:** the first estimate took the larger of the content phase and the build phase, and so gave
about 1.7 GB for the opinions. It now adds them. A task that exceeds the background half of the budget runs alone, one segment
at a time. So the largest segment, not the budget, sets the least memory of a gateway that indexes.

A restore tokenized one frame at a time, and took 68 s for the opinions, against 34 s for their import. It now has a window
of frames, like the import's. That was not timed again.

## Incremental backups

| Option | Verdict |
|---|---|
| The documents after a log index | Records have no index, and merges forget deletions |
| The runs that are new | Merges rewrite every run within hours |
| Every record, but only new contents | The records of full text are a large part of the data |
| A manifest of version hashes in each backup | Chosen: 16 bytes a document, and no state in the cluster |

Restore reads the newest file first, and takes from the others only what its manifest still lacks. So it needs no
deletes, never stores a deleted version, and detects a missing base. For the opinions, a full backup had 539 MB and took
7.6 CPU seconds. After 1% more documents, an incremental one had 7.1 MB and took 3.4, which is the scan of all records.

## Limits that disagreed

The reader refused frames above 128 MiB, but a document's keywords can have 257 MB. The reader now has no limit of its
own, only the memory budget. For the same reason, a restore streams a file that is too large for the budget, as its upload did.
