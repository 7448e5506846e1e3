# Drives at scale

Files of 2 KB of court opinions, 50 to a directory, in tmpfs; `sealdex local --servers 3` on 32 shared cores at a load of 65 to 160.
The two missed goals were [taken up later](../decisions/drives/large-listings.md).
Wall times there vary by a factor of four, so compare CPU times. *Before* is e9a5a675, and *after* has the three changes below.

| Goal | Measured | Result |
|---|---|---|
| `add` within twice the time of `import` | 100,000 text files, before: 208 s and 566 CPU s, against 9.3 s and 48 CPU s. After, at 10,000: 4 to 6 times for text files, and 8 to 10 times for messages | **Missed** |
| An unchanged drive at 20,000 files a second | 100,000 files in 1.4 s and, with `--delete`, 1.1 s. Not measured at 1,000,000 | Met at 100,000 |
| Constant memory under 300 MB | Unchanged, 100,000 files: 94 MB. First `add`: 205 MB at 100,000, and 1,036 MB for a dry run at 1,000,000 | **Missed** above about 200,000 changed files (interpolated) |
| OCR holds up no other file | 500 small messages behind 70 with a synthetic photograph were stored after 57 s before, and 5 s after | Met for files of up to 256 KiB outside containers |

Neither resuming nor the edit that keeps its size and times was measured. `sync_interruptions.rs` tests the first, and each run reads a thirtieth of the files.

## CPU seconds, three alternated runs

| Input | Process | Before | After |
|---|---|---|---|
| 10,000 messages | parsers | 114; 118; 106 | 43; 42; 37 |
| | gateway | 53; 51; 52 | 46; 43; 47 |
| 10,000 text files | gateway | 34; 32; 31 | 27; 27; 28 |
| | servers | 13; 10; 10 | 11; 11; 9 |
| `import` of 10,000 such texts | gateway and servers | 6.0; 5.4; 4.6 | 7.6; 6.6; 6.4 |

The import ran last, on the same cluster, so it includes the merges that the earlier commands left.
The whole run with photographs took 71 s before and 152 s after, at loads of 113 and 156, with 670 and 698 CPU s in niced OCR processes. At loads of 64 and 52, it took 32 s and 27 s, with 621 CPU s in both.

## Wall seconds for 10,000 files

On new clusters at a load of 40 to 70, with the import first. The first pair had the worst contention, and there the new binary was slower in everything, the import included.

| Command | Before | After |
|---|---|---|
| `import` | 1.1; 1.5; 1.2 | 2.2; 1.1; 1.1 |
| `add` of text files | 4.7; 5.5; 5.7 | 13.0; 4.7; 5.2 |
| `add` of messages | 10.4; 11.8; 11.7 | 21.8; 8.9; 9.5 |

So the saving in CPU time gives little wall time while cores are free. No run on a quiet machine was completed.

## What each change gains

- [The fork server](../decisions/files/fork-server.md): the parsers' row.
- Each put of a file copied every version in the tail, under the snapshot's lock: 10 to 13% of the gateway's profile. Readers now share layers (`snapshot/tail_records.rs`).
  The client and the gateway also allocated read buffers of 1 MiB for each file. The gateway's row for text files has both; they were not measured apart.
- While a small file waits, files over 256 KiB get a quarter of the jobs (`sync/upload_queue.rs`): the last goal's row.

## What remains

- **Puts are not batched.** The guess that parser processes explain the factor of 15 was wrong: plain text starts none, and still takes six times an import's CPU time.
  A file costs a request, a spool file, an upload of its content, read barriers and a guarded command. A quarter of the gateway's profile is in switching and waking threads.
- **A plan holds every changed file,** at about 0.9 KB each. Planning in chunks of the walk would store a copy before its walled original is known, so the differences must be sorted on disk by hash first.
- **A large file, or a member of a container, still waits behind OCR,** and so does every file on a gateway of four cores or fewer, whose eight extraction slots the large files fill (from the limits, not measured).
  Storing a file before its OCR would end that, but walls and holds on words need the text first.

## An independent test of the fork server

A model tester sent signals to the processes of a running gateway during uploads over HTTP. Its scripts are not kept.

| Check | Result |
|---|---|
| `/proc` of a parser | One seccomp filter, an empty environment, limits on data, CPU time and core dumps, three pipes, and no shared mapping |
| A parser gets `SIGABRT` or `SIGXCPU` | Its file gets a warning, and the fork server is replaced |
| A parser or its fork server is killed | That file gets 503, and the next one succeeds |
| A parser or its fork server is stopped | That file gets 503 after 120 s or 64 s, and the stopped process is killed. Other uploads go on |
| 6,131 uploads of messages with a unique word each, during 192 random kills | 126 got 503 and were not stored. Each other word finds exactly its own file |
| 250 public files, against `bb3acdab` | The same word counts and warnings |
| The gateway is killed while a parser runs, is stopped or has finished | No process remains. Only a fork server that is itself stopped remains, with its stopped parser |

Not tested: a file that reaches the limit on memory or CPU time, and containers.
