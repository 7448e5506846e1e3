# A first `add` of millions of files

**Problem.** [At scale](../../measurements/drives-at-scale.md), a first `add` of a million files took 1 GB in the client, and small files took 4 to 10 times as long as their `import`.

```sh
SEALDEX_BIN=target/release/sealdex python tests/known_bugs/measure_add.py DIRECTORY TEXT_FILE 50000 add import
```

All runs are of 2 KB cut from court opinions, 50 files to a directory, in tmpfs, on 32 cores at a load average of 95 to 300. None was on an idle machine. *Before* is `7af9f76f`.

## Memory

| Option | Objection |
|---|---|
| Plan each part of the walk | A copy is stored before its walled original is known, and the first uploads change what a directory's files have in common |
| Partition all changed files by their bytes | Renames, edited moves and vanished files relate files with different bytes |
| Match on disk | A rewrite of the planner. Not built |
| **Partition only the files on which no entry bears** | Memory still grows with the edited, moved and vanished files, and the copies of stored ones |

`sync/unrelated_files.rs` defines those files. They wait in an encrypted temporary file, get their directories' policies before the first upload, and are planned by the same code in partitions of about 30,000.
The plan of the other files passes on the labels that it requires of new ones, and gets their counts by directory. A new subtree is one item, not one for each directory.

| Files | Before | After |
|---|--:|--:|
| `add --dry-run` of 1,000,000 | 1,036 MB, in an earlier run | 98 MiB |
| `add --sync` of 1,000,000 new ones, on one server | not run | 99 MiB; 441 s, and 1,843 CPU s in all |
| The same again, unchanged | not run | 44 MiB; 22.9 s, or 44,000 files a second |
| `add --dry-run` of 50,000 | 146, 156 MiB; 3.5, 3.2 s | 102, 116 MiB; 3.9, 4.4 s |

The cost is a sixth to a third more time for a plan, and reads in the order of hashes, which was not measured on a slow disk.
One directory's listing, the copies of one file, and the paths of failed files are still in memory. So is every file of a repeated `add` without `--sync`.

**Tests.** The seeded model of nights compares each plan with the partitioned one, and runs the latter. `files_in_different_partitions_get_the_labels_and_refusals_of_one_plan` has a case for each dependency.

## Time

New plain text files of up to 64 KiB go in batches of 250 to `POST /v1/file-entries/add`, which makes the checks of a put and one guarded command. A refused batch is repeated file by file.

| Rejected without a run | Objection |
|---|---|
| Group commits in the gateway | Each file would still have a request and a spool file |
| The bulk import | It has no conditions, and writes no entry with its document |
| Batches of all formats | One scan's OCR would hold up 249 files, and a message's parser alone takes 4 ms, ten times an import |

Three alternated runs of 50,000 files, on 3 servers:

| | Seconds | CPU s: client | gateway | servers |
|---|---|---|---|---|
| `add`, before | 73.5, 46.2, 37.3 | 12.6, 17.8, 17.6 | 110, 136, 133 | 39.6, 46.9, 42.8 |
| `add`, after | 13.2, 20.5, 5.7 | 5.7, 6.8, 8.5 | 26.6, 31.3, 19.9 | 9.3, 10.8, 3.8 |
| `import` | 5.1, 6.2, 4.7 | 0.1 | 13.9, 13.8, 16.7 | 6.3, 7.1, 7.2 |

So `add` takes 2.6, 3.3 and 1.2 times the time of `import`, and 2.0, 2.3 and 1.3 times its CPU time. **The goal of twice is missed** in two of three runs, and for messages, which are unchanged.
The gateway's profile is flat. Several runs stalled at 41,440 files, which is about a full tail, so the rest seems to be the wait for seals. The CPU time of seals that follow the command is not counted.

**What went wrong.**

- The first version took 1.5 GB: 200 blocking threads each kept the freed memory of the bodies that they had encoded, in huge pages. The main thread now allocates the buffers, and `add` runs with a small memory budget. Those were not measured apart.
- One run at a load of 300 failed 1,500 files, which is six batches. Their messages were not kept; the likely cause is 429 for longer than the 20 s of retries. `add` now retries that status for 10 minutes.
