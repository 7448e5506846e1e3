# Review and soak of the collection of contents

A model that had not written the collection reviewed it, and ran `sealdex-faults heavy` on 5 servers and 3 gateways, with files of 300 KB on average.
Release builds without LTO. The machine had 32 cores and a load average of 100 to 250 from other work. **No run lasted the hour that was asked for.**

## Review

No interleaving was found that drops a live address or keeps a deleted one. It covered label changes, moves, members, reindexing, refused and retried updates, imports, scans, merges during a mark,
windows, key rotation, the migration and `accept-loss`. Several windows, power cuts and lying servers were only read, not run with real processes.

## Runs

A run that ends with a violation makes no final read, but has checked every download, export and restored backup until then. No run saw a wrong or missing byte.

| Seed | Purge deadline | Files | With | Minutes | Faults | Rotations | Operations | Result |
|--:|--:|--:|---|--:|--:|--:|--:|---|
| 1 | 16 s | 200 | `compact`, rotations | 12 | 145 | 8 | 87,275 | Passed, with 2 of 5 servers destroyed |
| 3 | 24 s | 500 | the same, after an upgrade from `d5e956bc` with ten rounds of kills | 4 | 26 | 1 | 33,953 | Passed likewise |
| 5 | 16 s | 250 | neither | 8 | 122 | | 48,930 | Passed, with 3 of 7 servers destroyed |
| 2 | 40 s | 1,000 | neither | 29 | 385 | | 130,007 | **A health check timed out** |
| 2 | 40 s | 1,000 | neither, on a later commit | 8 | 82 | | 34,544 | **The same** |
| 4 | 8 s | 150 | `compact`, rotations, `--groups 32` | 15 | 216 | 9 | 70,425 | The harness stopped writing: all 128 permits for unresolved updates were used up. It now says so |
| 4 | 8 s | 150 | the same with 256 groups | 18 | 207 | 7 | 63,865 | **A rotation did not finish in 120 s** |

**The health check** is unexplained. `status` answered throughout, so the request that exceeded 60 s was probably `verify`, which reads 1.1 GB through the harness's TLS relays.
In the first of the two runs, puts were four times slower than at its start, and earlier recoveries had taken 24 to 81 s. Without relays and faults, on the same loaded machine, `verify` of as much data took 7.0 to 9.3 s. Repeat seed 2 on an idle machine.

**The rotation.** While an interrupted import's job is open, each seal adds an object with the documents that it wrote: about 490 here. Every gateway re-encrypted those one by one in the same order,
and failed its pass whenever another had been first, 62 times in the last 70 lines of the log. They now shuffle them and skip the replaced ones. Seed 4 was not repeated after that.
The number of these objects is bounded only by the job's expiry.

## Disk use, state size and write amplification

The first run of seed 2, with about 310 MB of live contents:

| Seconds | Uploaded, MB | In packs, MB | Files of the largest server, MB | Snapshot, MB | Writes of a byte |
|--:|--:|--:|--:|--:|--:|
| 10 | 357 | 357 | 181 | 0.3 | 2.03 |
| 308 | 1,076 | 456 | 245 | 1.3 | 2.38 |
| 598 | 1,647 | 475 | 246 | 2.4 | 2.49 |
| 928 | 2,245 | 434 | 262 | 3.3 | 2.56 |
| 1,290 | 2,774 | 436 | 226 | 4.3 | 2.61 |
| 1,633 | 3,337 | 425 | 222 | 4.9 | 2.65 |

- The packs level off at about 1.4 times the live bytes. A server's files reached twice their usual size in some samples between faults.
- The last column is cumulative. From 928 to 1,633 s a byte was written 2.8 times, which matches the simulated 2.9.
- The snapshot had not leveled off. It includes the last 262,144 requests, and the run had about 82,000 commands. With a window of 16,384, seed 4 stayed between 2.1 and 2.9 MB from the sixth minute on.
- Calculated for 15 TB of stored contents under uniform replacement: 21 TB of packs, and 61 TB on 40 servers.

## Do the tests fail?

| Mutation | Detected by |
|---|---|
| The mark ignores the tail | The short soak, and the test of a stalled export |
| The collection ignores open scans | The test of a stalled export, but not the short soak |
| No periodic collection | The short soak |

The other three tests of `test_collection.py` were not seen to fail.
