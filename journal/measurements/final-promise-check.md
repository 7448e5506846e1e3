# The promises under faults, with jobs, drives, walls and upgrades

A model tester that wrote none of the product listed the promises, added the checks that were missing, and ran them on real processes.
The machine had 32 cores and a load of 100 to 320 from other work, and the data was on tmpfs. So the rates are low, and no time here is a product figure.
**No run lost, revived, disclosed or misreported a document.**

    tests/known_bugs/check_promises.sh OUTPUT_DIRECTORY BINARY_OF_d5e956bc

## The promises

"Soak" is `tests/known_bugs/soak_promises.py`, and "campaign" is `sealdex-faults`.

| Promise | Source | Check |
|---|---|---|
| An acknowledged update survives any minority, and every gateway | requirements | Both record histories. Each soak ends by destroying a minority and all gateways' disks, and reads everything |
| Old disks in a minority undo nothing, under any partition | manual | Soak: a bare majority acknowledges, a minority of it forgets, the rest is absent, and each gateway runs, restarts, is emptied, paused or cut off |
| An update or a batch is all or nothing | requirements | Histories; a word that batches move between documents must always have 12 matches |
| A search has every acknowledged update, and nothing deleted or partial | requirements | Histories; 250 random searches against a model |
| No plaintext on servers | requirements | Campaign: a marker in requests, files and logs. Soak: in files and logs |
| 429 and 503 apply nothing | manual | Histories. The soak gives up 30% of such requests |
| A retry applies once or expires, and never after its acknowledgement | manual | Soak with a window of 64 to 256 commands. Slow attempts keep running beside their retries, and old requests are replayed |
| A job's retry keeps later puts and deletes. A canceled job stops | manual | Soak: imports, restores and both changes by query of 3,300 documents, with truncated bodies and killed or paused gateways |
| What a caller may not see changes no order, score, excerpt or facet | manual | Soak: four walled keys. Every reply must equal the first one, while over 6,000 hidden documents change |
| A wall or a hold binds at once, on every gateway | manual | The campaign's matters, and the soak's rounds of rules |
| Partitioned gateways answer alike | manual | The soak with `--partitioned`: 7 servers and 4 gateways |
| A sync keeps deletions and labels, also after an interruption | manual | Soak: edits, moves, deletions and a growing mailbox, with 40% of the commands killed if they are slow |
| Every backup restores | manual | Soak: a chain of incremental jobs under faults, whose restore must equal the export |
| Packing and collection lose nothing and free the space | manual | The heavy campaign with a purge deadline of 40 s. The soak has one of 60 s |
| A crash during a migration is safe | manual | The soak with `--upgrade-from`: 15 rounds of kills, before 1 to 15 of which the status showed remaining work or could not count it |
| No request fails in a rolling upgrade | manual | The campaign's scenario with the next version's binary, with and without partitioning |
| Lying servers cause no wrong answer | manual | `lying_servers.rs` of the gateway's tests, and `test_verify.py` |
| After a clean `verify`, any minority can be lost | manual | `test_verify.py` |
| Audit files expire only after the retention | manual | `test_audit_expiry.py` |

## An hour of old disks and retries

These runs used the release build of `7af9f76f`, except that with seed 4106, a development build of `9e8a468d`. Seeds choose the faults, and not the requests or the timing.

| Run | Seed | Minutes | Faults | Checked | Violations |
|---|--:|--:|--:|---|---|
| Soak, window of 64 | 4102 | 61 | 1,462, with 267 old or empty disks of servers | 17,309 updates, 645 of them jobs; 4,861 replays; 3,174 replies with 428; 34,533 reads | 0 |
| Soak, window of 256 | 4104 | 61 | 1,480, with 279 | 18,975 updates, 278 of them jobs; 5,656 replays; 35,900 reads | 0. An error of the test stopped one of its two writers of jobs after 19 minutes |
| Soak, window of 128 | 4106 | 60 | 1,388, with 245 | 15,893 updates, 477 of them jobs; 4,551 replays; 32,587 reads | 0 |
| Soak, window of 256 | 4103 | 10 | 227 | 4,490 updates | 0, until a server refused the leader and ended the run |
| Campaign with only old and empty disks, partitions, kills and pauses | 4105 | 56 | 801, and 50 key rotations | 492,261 operations | 0 |
| The same with too few groups, which ended it | 4101 | about 20 | 277 | 163,544 operations | 0, besides that end |

## The whole check

These used development builds. A soak's cell has its faults, updates and, with searches, compared pages. A campaign's has its faults and operations. Every part passed, except one.

| Part | `9e8a468d`, seed 4120 | `bac084db`, seed 4150 | `616c7dad`, seed 4170 |
|---|---|---|---|
| Soak with a window of 64 | 99; 344 | 105; 498 | 188; 2,442 |
| Soak with searches, a drive and backups | 61; 248; 1,703 | 111; 398; 2,319 | 120; 1,297; 6,079 |
| The same, partitioned and from `d5e956bc` | 94; 245; 1,225 | 148; 436; 2,124 | 85; 890; 4,303. **Failed,** see below |
| Campaign | 49; 126,367 | 66; 102,437 | 75; 130,391 |
| Heavy campaign with collection | 50; 39,224 | 97; 41,875 | 183; 41,002 |
| Rolling upgrade | 53; 75,221 | 52; 59,071 | 53; 51,114 |
| Partitioned rolling upgrade | 64; 83,595 | 59; 73,307 | 60; 66,444 |

In the failed part, three restarted servers stayed unreachable for 180 s, and no answer was wrong. The test's relay found the owner of each new connection by reading `/proc`
in Python, in its accepting thread. Beside the busy clients that took up to 5 s, so callers timed out and connected again. Two instrumented runs with that seed repeated this: up to 59 connections
waited at a relay, and all had been closed when they were examined. A thread for each connection was not enough, and took up to 16 s. The relay now runs `find`. A lookup then took at most 0.41 s, and two runs of 270 s with that seed and binary passed: 321 faults, 1,703 updates and 7,242 pages.

## Lying servers

Two of five servers always lie, or all five do so in 30% of their replies. They flip, truncate, extend, zero, rotate or swap the replies of segments, all fragments and the chunks of the state.
New gateways must give the honest answer to 26 ranked, faceted, phrase and content requests behind a wall. With a lying minority all must be answered. A compaction runs during the lies, and the
export must be unchanged afterwards. That passed. So did two servers whose page files had forged pages with valid checksums, and two with flipped, swapped or truncated files.

## Single runs, whose scripts are not kept

| Subject | Check | Result |
|---|---|---|
| Thread scaling | 0 to 24 clients in random bursts on 8 gateway threads and 6 server threads, with 24 stops under load, a third of them just after a pause | 75,384 right answers, the slowest in 76 ms outside the stops. Each process exited within 0.2 s |
| `replace-authority` | One step before each of 4 rounds of faults, in the partitioned soak | No error. A revoked gateway stayed refused after each step |
| The update cache | Read, and exercised by the soak's updates above 32 KB. Its hits were not counted | Its key is a range of an immutable object, and a miss reads that object. No defect found |

## The checkers reject planted errors

| Planted | Result |
|---|---|
| In each recorded history: an earlier value in the last read, or its write marked as refused. In each search's reply: IDs, order, counts, scores, facets and fields | Rejected, about 900 in a run with searches. A run fails otherwise |
| Nine wrong and four correct histories, in `test_register_history.py` | All judged right |
| All servers and gateways return with old disks | Reported by all five writers |
| Replays under a new key | Reported by four of the five writers within 25 s |
| A deleted file is added again; a document is deleted after the last backup | Both reported |
| `test_verify.py` without its `verify` | One case failed, and the other had not finished after 120 s |

## Finds

| Find | State |
|---|---|
| The retry of a delete by query gets 409 after another request has changed a match | [Open](../bugs/fixed/updates/resumed-delete-by-query-is-refused.md). It deletes nothing wrongly |
| A server [refuses the leader](../bugs/open/unacknowledged-update-blocks-server.md) for an update that was never acknowledged | Known, and now seen under random faults. That server then had 670 MB after 3 minutes, and the others about 35. The soak now runs `accept-loss` for it, and counts that. It did not recur in over 300 further rounds of rollbacks |
| The manual said that a wrong clock deletes no audit file early. Each date that is ahead can cost one day | `audit read` reports the loss |
| The rolling upgrade's check missed some failures | [Replaced](changed-tests.md#the-rolling-upgrade-the-audit-logs-expiry-and-later-features) |

Errors of the tests, all corrected:

- A delete was required to outlast a restore whose first attempt got 503. That attempt leaves no job, so its retry begins after the delete. The same removal made one cancellation get 404.
- The first sync after an upgrade refuses a new file beside a deletion until `add FILE`. The soak now makes that decision.

## Not tested

Lost fsyncs, except in `test_power_loss.py`; partitions between gateways, except by pauses; key rotations and membership changes together with a small window or a drive; restores from a store under these faults;
the Python client and the page; leakage beyond the marker; and any scale above 14,000 documents.

## The last run

`8a77599a`, with development builds beside the whole test suite, passed seven parts and found no wrong answer or loss. **The unpartitioned rolling upgrade failed on liveness,** and was not repeated.
One request got 503, "the request waited while the gateway was paused for over 10s", 0.3 s after a server's replacement began. That gateway's injected clock jump had ended 7 s earlier.
The probable cause is that jump, which the check would then attribute to the replacement, because it counts a failure by its end. A later trial showed that mechanism: a clock that jumped 60 s ahead while a put waited 3 s for the servers gave this 503, 8.1 s after the jump.
Without the jump the put succeeded. A gateway cannot tell such a jump from a suspended machine, so the refusal is intended.
