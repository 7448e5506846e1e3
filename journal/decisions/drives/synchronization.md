# Synchronizing by recorded entries

## Problem

`add --sync` inferred deletions and moves from inodes, times and fingerprints, in 6,300 lines. A new host name, a repointed link or new inode numbers
stored walled files outside their wall and revived deleted documents. It read every file each night. [The cluster's side](file-entries.md) is a store of entries; this entry is about the command.

## A drive's identity

| Option | Why not |
|---|---|
| A random ID, and paths relative to it | Released sources, rules and fingerprints need an adoption step, single files need a second kind of key, and nested drives need mount entries |
| **The marker pins the source prefix that the directory first had** | chosen: all drives share one tree of sources, and nothing is converted |

A nested marker whose name lies under the outer drive's is redundant, so its directory can be renamed or copied like any other. `--drive NAME` first made `NAME:/` the prefix,
which lost the rules of the directory's earlier sources; it is now an alias. A counter in the marker tells a snapshot on another host from the drive.

## Who decides

The first design had the gateway decide. But only the client knows which files are missing, so it decides, without I/O, on the entries that a lookup returns. The gateway checks only what a restricted caller cannot see.

Entries are ordered by the digests of their paths' names, and the walk sorts each directory alike. So the comparison is a merge join with no request for a directory, and vanished directories fall out of it.

## Moves

- A file that takes the bytes of a path which also has a new version (`memo.bak`, `memo`) is stored as a copy, and the edit waits for it. With a rename, an interruption would leave the new version without its labels. A mailbox fails in that case, because only one of the two files can keep its members' labels. Renaming it was right for a rotation and wrong for a compaction with a backup.
- A document moves out of a directory that was never synchronized only if the birth time is equal. Otherwise a script that stages equal files under different names would lose the first document.
- To find a file that moves during the walk, I considered comparing the change times of directories with the start of the run. A file server's clock makes that unreliable. A deletion needs two listings instead, which doubles the time of a night with deletions.

## Decisions in a year

`MODEL_NIGHTS=365 cargo test -p sealdex --test cli sync_model -- --nocapture`, seed 1, before the fixes of the last section. A tenth of the nights had a remount with new birth times, a tenth a new host, and a quarter interrupted runs. The three safety rules held after every run.

| Changes | Count | Decisions for each 10,000 |
|---|--:|--:|
| Edits, new files, moves, copies, swaps, renamed directories, labels and deleted documents; walled files stay with their client | 10,047 | 0 |
| The same, but a fifth of the moves and copies go to any directory, and some documents are walled by hand | 10,177 | 23 |
| Also 9% removals, 4% moves with an edit, 3% overwrites, and 5% edits, copies or duplicates of deleted files | 10,036 | 486 |

I expected 0 in the second row, and separated the first after seeing it. All 23 are new files in a directory that has only walled files, which no rule explains. That cannot be told from a directory that was walled on purpose.
In the third row, 221 of 487 concern deleted documents, 185 vanished walled files, 58 directories or paths with walled files, and 23 emptied directories.

## Speed

100,000 small files in 5,000 directories, with the dev profile, 3 servers, and a load of about 130 on 32 cores:

| Run | Time | Client's peak memory |
|---|--:|--:|
| The first after an import, which hashes and records each file | 41 s | 121 MB |
| Unchanged, three runs | 1.9, 2.2, 2.6 s | 78 to 84 MB |
| One deletion, so two listings | 6.4 s | 93 MB |
| 1,020 moves | 4.4 s | 97 MB |

Unchanged files pass in batches. Changed and missing ones stay in memory, because equal files are planned together. So a first `add` still needs memory for each file, and a request for each upload.

## What a model tester found

The model above missed all of these, because it runs only the nightly command on one drive without containers.

| Gap | Fix |
|---|---|
| A directory counted as new only without any entry, so one `add FILE` or a former file hid its rename | It is new unless a listing of it has recorded an existing file. A path in such a directory is compared with eight files around it |
| A refused edit of a deleted file was stored after a move, or as a copy | The refusal is an entry |
| A copied walled directory with one edited file | Protected copies count like moved files where they are half of the files |
| A held file with a settled stamp went to the planner without its hash, and failed every night. Test files are too young for a stamp | It is hashed |
| Two commands for parts of one drive shared a counter, so each verified only half of its files | A counter for each given directory |
| A new file could not take the path of a held document | It gets a temporary ID |
| The old document of an earlier release's unfinished move was deleted with its walled label | It fails |
