# Servers free deleted files in steps

**Problem.** All servers delete the inputs of a merge at the same moment. On ext4 with `discard`, every fsync on the disk then blocked for up to 250 ms, and searches wait for the audit log's.

**Measured.** 400,000 documents of 60 labels, loaded through 2 gateways into 5 servers on one idle machine with 32 cores and one disk; then 25 s of the mix `peak` at 3,000 searches a second, in which the deletion falls.
Three alternating runs, without LTO, every answer checked:

| ms | Freed at once | In steps of 8 MiB |
|---|---|---|
| Search p99 | 103; 89; 48 | 4.0; 4.2; 4.2 |
| Search maximum | 219; 204; 135 | 14; 13; 10 |
| Update p99 | 178; 119; 97 | 12.0; 12.2; 12.2 |
| CPU a search | 1.49; 1.54; 1.56 | 1.57; 1.57; 1.53 |

**Choices.**

- The name is removed at once, so a purge still ends with no file of the deleted data. Renaming to a trash directory would need no descriptors, but leave such files behind.
- Holes instead of truncation: a reader's mapping of a truncated file raises `SIGBUS`. Readers also take a shared `flock`, for which the release waits, but on an overlay file system a mapping does not keep that lock.
- The first prototype punched holes into a file with a second hard link, such as an operator's snapshot. Only a file without any name is freed now.

**Other files.** The log's chunks and a gateway's cache, tables, import spool and built segments use the same queue, which makes no pause on a disk that is nine tenths full.
Those temporary files also start their writeback every 8 MiB. Neither change was measured. Spooled uploads, mailboxes and restores are still freed at once.
