# Streaming import, export and backup

**Problem.** These bodies can be far larger than memory, and a partial one must never pass for a whole one.

## Import

The body is cut into 1 MiB blocks of whole lines. Blocks are parsed on blocking threads and consumed in order, so the last
duplicate wins and the first invalid line is the one reported. The window counts bytes: with a window of 16 blocks, a run of
200 MB lines would have exhausted the gateway's own memory budget.

We expected the 61 string allocations of a document to need a borrowing parser. With a client that discards documents,
500,000 documents of 60 keywords (258 MB) took 0.41 s and 3.7 µs of CPU each, in under 110 MiB. A real import takes 53 µs each,
so parsing is 7% and plain `serde_json` stays.

## Backup format

| Option | Why not |
|---|---|
| Copy the servers' objects and segments | their keys derive from the cluster ID, and their shards follow the old cluster's size |
| Encrypt the export | base64 and JSON: 253 MB against 188 MB, and 1,432 MB against 1,091 MB for the file below |
| Binary entries in numbered, encrypted frames (chosen) | restore has to rebuild the index |

An AEAD failure does not say whether the key or the data is wrong. An empty first frame separates the two cases in all but the
first 300 bytes or so. Frames close at 252 KiB, not 256: padding would round a frame just over 256 KiB up to 288 KiB.

A JSON-lines export that stops at a line end looks complete, so chunks are flushed only inside a line.

## Measurements

Through curl, 5 local servers and one gateway, release build. One run each, on a 32-core VM with a load average near 60, so wall
times are pessimistic. Memory is the gateway's resident size before the request and at its peak.

| Data | Request | Wall | Gateway CPU | Memory, MiB |
|---|---|---|---|---|
| 500,000 documents of 60 keywords (10,000 distinct sets) | import | 14.1 s | 26.6 s | 38 to 2,018 |
| | export | 4.9 s | 3.5 s | 788 to 977 |
| | backup | 4.6 s | 3.0 s | 322 to 489 |
| | restore, over the same documents | 35.7 s | 26.2 s | 353 to 1,824 |
| 1,863 court opinions, 51 MB | import | 4.6 s | 2.1 s | 44 to 617 |
| | backup | 0.8 s | 0.4 s | 671 to 705 |
| | restore | 5.7 s | 2.3 s | 705 to 844 |
| One file of 1 GiB | multipart upload | 13.7 s | 7.2 s | 44 to 744 |
| | backup | 21.2 s | 2.6 s | 143 to 256 |
| | export | 21.9 s | 3.9 s | 181 to 259 |
| | restore | 18.0 s | 13.2 s | 181 to 3,338 |
| | import of the export | 9.8 s | 8.8 s | 2,425 to 4,923 |

Restore and import hold a whole document in memory, several times over. Streaming it into objects would fix that, and is not built.

## A wrong test

The first snapshot test paused a backup, deleted everything and awaited `compact`. It hung until the 300 s idle timeout aborted the
backup, because a compaction waits for scans: it promises that deleted data has left the disks. The test now compacts concurrently,
and resumes the download once the status shows no segments and a scan that is still open.
