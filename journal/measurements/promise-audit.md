# Promise audit

A model review, by a model that wrote none of the product. The problem: the fault harness found no
wrong answer, but a checker finds only what its workload and model cover. So the review listed the
promises, read the client and the state machine, and checked real processes with a separate
throw-away Python client and checker.

## Promises

| Promise | Evidence | Result |
|---|---|---|
| Acknowledged updates survive a minority; empty, old and corrupt disks rejoin; membership changes under load | campaigns | held |
| Puts and batches are atomic | campaigns; two racing batches | **broken under a keyword rule**, then fixed |
| Searches, gets and exports are exact, current, from one snapshot and never partial; pages neither skip nor repeat | campaigns | held |
| 503 applies nothing; a retry or replay applies once, through any gateway | campaigns | held |
| No plaintext in servers' files or logs | marker search after each campaign | held |
| Routes, fields, status codes, normalization, and the limits on IDs, keywords, batches and searches | 244 checks, shared with the next two rows | two limits were undocumented |
| Scopes, keyword rules and immediate revocation | the same | overstated for imports |
| A backup restores into another cluster size with its API keys; a truncated one is refused; `compact` purges, also on a server that returns | the same | held |
| The purge deadline | file sizes, with a deadline of 32 s | **missed if gateways restart often** |
| A stalled export stops delaying a purge | a client that never reads | released between 300 and 330 s |
| The README's `demo`, `local`, `add`, `search` and `get` | run in sequence, on a free port | `add` failed before `local` was ready |

Not checked here: leakage and forward privacy ([another review](cryptography-review.md)), latency, partitions,
power loss, full disks, 429, HTTPS, the web page, the audit log, installation, 1 GiB contents and
imports of several chunks.

## Campaigns

Ten writers each own 24 documents and update them in sequence, beside 90,000 imported documents.
Eight other clients read, export and compact, on three gateways. A read must equal the state of *all*
writers at one instant between its start and end, and what it saw constrains the reads that end later.
The checker rejected a planted lost update and planted stale reads in each history.

| Servers | Reads | Updates | Faults | Violations |
|---|--:|--:|--:|--:|
| 5 | 80,157 | 32,358 | 117 | 0 |
| 7 | 99,325 | 37,795 | 128 | 0 |
| 3 | 92,432 | 37,527 | 76 | 0 |
| 9, after the first fix below | 91,522 | 29,594 | 130 | 0 |

Faults were kills, pauses, empty and old disks, flipped bytes, a paused majority, a restart of all
servers, and added and removed servers. The last three campaigns also killed a server during each
membership change, imported up to 60,000 documents again, and followed cursors.

`sealdex-faults` is strict for what it models, and has concurrent writers of one document, which
these campaigns lack. It has no restricted API key, so it could not find the first bug. It also lacks
streamed results, exports and one instant across groups, which these campaigns covered.

## Findings

1. **A restricted batch applied in part and returned 200.** If a concurrent put moved one document
   outside the rule, readers skipped only that operation. That is serializable for one document, but
   not for a batch: 74 of 200 races ended in a state that no order explains. The unit test had one
   operation. Skipping every overwritten operation would have fixed final states only, so the whole
   update is now refused with 403. After that, 0 of 2,000 races beside seals and compactions were wrong.
2. **A restricted update can override an unfinished import** that adds a denied keyword. It is now a
   [documented limit](../../docs/reference/guarantees.md#imports-and-concurrent-updates).
3. **The log's purge timer restarted with the gateway.** One that never ran for an eighth of the
   deadline never purged: 2 MB of deleted records remained after twice the deadline. The first purge
   is now due within 60 s of the start. That fix was read, not measured.
4. **The IDs `.` and `..`** can be stored and deleted, but `sealdex get` refuses them with a clear error.

## Can the race tests fail?

Five rules had no fixed schedule: re-encoding, 504 after an ambiguous attempt, an update whose upload
session expired, the catalog's compare-and-swap, and an access check that a seal or an import
invalidates. `tests/commits.rs` and `tests/lost_replies.rs` in `sealdex-client` now cover them, and
the exact fragment count for durability. Then 15 bugs were planted in the rules against races, one at
a time. Each failed the test that was written for its rule. Of the 14 that also ran against the earlier
race tests, five passed those.

No test covers a search that joins a barrier which began before it. By construction none can: a
batch is closed before its barrier starts.

## Tests that were changed after they failed

| Test | Judgement |
|---|---|
| Backup during a compaction | As strict. The old order deadlocks, since `compact` waits for scans. The new one asserts that the scan is open after the segments are gone, and fails if a scan pins no object (planted). |
| Disk use under churn, now with a snapshot every 1 MiB | By reading: as strict for garbage collection, with the same bound and workload. It no longer covers the default settings, under which a server used 38.7 MiB, so 32 MiB is no product figure. |
| The control of the file size test | By reading: as strict, since the equality that it protects is exact. The control adds keywords to the input, so it shows that a size difference is detected, not that a leak in the builder would be. |

## Repeated after the last fixes

A second model review, of commit 3c1da52, by another model that wrote none of the product. It ran the
same campaign and checker on new seeds, for 300 s each. The checker again rejected both planted errors
in each history. No server file or log held plaintext, and no process panicked.

| Servers | Reads | Updates | Faults | Violations |
|---|--:|--:|--:|--:|
| 3 | 147,273 | 51,565 | 87 | 0 |
| 5 | 134,948 | 37,763 | 105 | 0 |
| 9 | 109,381 | 43,943 | 152 | 0 |

| Check | Result |
|---|---|
| Deletion checkpoints, which are due every 64 publications: 3,571 updates with a seal requested after each, on 40,000 and 500,000 documents, under 147 kills and pauses | all 22,567 searches that returned 200 were exact |
| 2,200 races of a restricted batch | none applied in part |
| The 244 interface checks | as before: four differ, for two documented limits and the IDs `.` and `..` |
| From the docs: add 14 mixed files, search by CLI and Python, kill two of five servers, back up, restore into three | equal results, contents and exports |
| The skipped checkpoint, the snapshot's `try_read` path and the thread changes, by reading | no defect; the skip relies on an import never publishing an empty chunk |

It found three minor problems at that commit:

1. **The purge fix needs a minimum uptime** of 60 s or an eighth of the deadline, whichever is less.
   The original reproduction (a deadline of 32 s, a restart every 3 s) still left 2 MB of deleted records in
   the log after 64 s. With a restart every 6 s, log and files were purged within 24 s. With the default
   deadline, the log was purged within 65 s.
2. **The README's commands, pasted as one block,** still ran `add` before `local` was ready, in 3 of 3 runs.
3. **One of the two tests changed in 9168c9b is slightly weaker.** The forward privacy test is as strict:
   only its planted leak changed. The import failover test asserted that no interrupted document is stored while
   the gateway is alive, and now only that not all 1,000 are. It still checks the exit status. Through a separate
   proxy, the product resent no document in five runs with a live gateway, and all in five with an exited one.

The list of what the first review did not check applies here too.

## Repeated after the fix for lost segments

A third model review, of commit c9bce94, by another model that wrote none of the product: the same
campaign and checker on new seeds, for 200 s each. The checker rejected both planted errors in each
history. No server file or log held plaintext, and no process panicked.

| Servers | Reads | Updates | Faults | Violations |
|---|--:|--:|--:|--:|
| 5 | 110,077 | 37,015 | 89 | 0 |
| 7 | 94,210 | 30,809 | 98 | 0 |
| 9 | 101,439 | 34,179 | 107 | 0 |

Six runs on 9 servers killed (one: paused) a whole replica group, which held 3 of the 8 segments of 60,000 to
300,000 documents. Three gateways at once deleted, replaced and imported random documents.

| Check | Result |
|---|---|
| 2,589 updates, 890 of them before searches resumed | all acknowledged at the first attempt, within 2.1 s |
| 7,160 status requests | all answered, within 0.9 s after kills and 2.4 s after the pause |
| Searches during the outage | delayed or refused with 503; they resumed after 11 to 13 s, also under continued updates |
| 1,080 searches and 19,200 gets afterwards, half after a restart of all gateways | all equal to the model |

1. **`no_server_holds_the_whole_index` is weaker in timing.** Its condition is the same and it no longer
   relies on `compact`, but it now passes if the condition holds once within 120 s. Waiting is justified, since
   a dropped copy stays for a documented 15 s, but a cleanup several times slower would pass too.
   The other changed test, `unavailable_segment_does_not_block_deletes_or_seals`, is stricter: it keeps its
   assertions and now mixes an available and an unavailable segment.
2. **The status can report an approximate `document_count` without saying so** (by reading). If the snapshot stays
   locked, it ignores unsealed puts and deletes. At that commit, neither the reply nor the docs mention it.

The 40-server outage that prompted the fix and the interface checks were not repeated. The list of what
the first review did not check applies here too.

## Model audit of transitions, pipelines and the search loop

A model audit of commit 66ca380, by another model that wrote none of the product. It read the changes since
946af51 to snapshots, searches and connections, and part of those to the segment format. It checked the promises
of the [guarantees](../../docs/reference/guarantees.md), the [HTTP API](../../docs/reference/http-api.md) and
[access control](../../docs/guides/access-control.md) on real processes, with several clusters at once on eight cores.
**It found no wrong answer, lost update, hang, panic or plaintext.**

| Promise | Evidence | Result |
|---|---|---|
| Durable, atomic, exact and at most once, under faults | the earlier campaign on six new seeds, with 3, 5 and 9 servers: 201,490 reads, 75,726 updates, 266 faults | held |
| Results are the same before and after a seal or a merge | four histories with frequent seals, compactions, imports and restricted writers, on three gateways: 88,783 reads, 30,552 updates, 2,231 transitions, 166 kills and pauses of up to 18 s | held |
| Checkpoints keep deletions | 1,465 updates, each with a seal, under 24 faults; 4,350 searches | held |
| `compact` purges, also beside a paused gateway | 16 compactions: the files were gone on return, and the resumed gateway answered exactly | held |
| Conjunctions, alternatives, exclusions, counts, pages and streams are exact | 16,000 queries from 32 threads, on ten corpora of 1 to 70,000 documents with IDs of 1 to 1,024 bytes, with a tail and during a compaction | held |
| A corrupt or lost segment gives no wrong answer | 98 segment files with flipped bits, misplaced or zeroed pages or a truncated end, up to all replicas; a killed replica group | held; searches resumed 10.5 s after that kill |
| The search loop behaves like hyper | two requests split at every offset, 60 mixed pipelines, 54 unusual or malformed requests sent to both, 3,657 replies over TLS | held |
| Revocation, keyword rules, limits and the audit log apply to it | 150 revocations through another gateway on an open connection; audit records counted by status | held |
| A silent connection closes after 300 s | five connection states | held |
| A failed stream, compressed or not, is never valid JSON | 36 streams; 24 were aborted by killed servers, a killed or stopped gateway, or a compaction | held |
| An atomic import is one batch | invalid last lines, truncated bodies, keyword rules, replays, and the four histories | held, except for findings 2 and 3 |

The checker rejected both planted errors in each of the ten histories. Of the 244 interface checks, only those of
the two documented limits still differ.

### Findings of that audit

1. **A pipelining client delayed a gateway's shutdown.** The loop saw the signal only while it had no input. It sent
   up to 13,718 replies after SIGTERM, where an earlier build sent at most 59.
2. **Unknown query parameters were ignored.** `?atomc=true` gave an import that was not atomic, and
   `DELETE /v1/documents/-?ID=x` deleted the document `-`. Both returned 200.
3. **An atomic import had no limit on its total size.** One of 2.2 GiB took the gateway's whole budget for bodies, and got
   429, which asks for a retry, instead of 413.

At 3dfc6bc, only the HTTP, stream and shutdown checks were repeated: 2 and 3 were fixed, and 1 remained.

Two of the audit's own checks failed without a broken promise:

- One run without injected faults returned 504 for two restricted updates, at the moment when an overloaded leader
  transferred its leadership. Their retries applied once. The check is unchanged.
- The first TLS check expected an open connection after a 401 for a request whose body had not arrived. hyper
  closes it, also in the earlier build. The check no longer splits such a body.

### Tests that changed since 946af51

Seven bugs were planted in `sealdex-client`, one at a time, against its 41 library tests only. The four in
transitions were caught: ignoring an import, a missed seal or a newer resolution, and scanning the previous catalog.
The three in this table were not.

| Test | Judgement at 66ca380 |
|---|---|
| The checkpoint test, with 134 seals instead of 70 | **Weaker.** It also passes with a threshold of 128 deltas instead of 64. It no longer covers a checkpoint that a merge writes: one that dropped all earlier deletions passed. |
| Rebuilt segments | **A gap.** No test fails if `find_segment` ignores the segment ID. |
| The policy test, with 16 runs on 40 servers instead of 32 | As strict: still an exact equality, for an intended change. |
| Deletion deltas, privacy at rest, corruption | As strict or stricter. |
| `crates/sealdex/tests/cluster`, `sealdex-faults` | Unchanged. |

Not checked: leakage, latency, partitions, power loss, full disks, the limits on concurrent requests, the web page,
and clusters of more than ten servers.

## Model audit after the selector and AES changes

A model audit of commit b98aa0f, by another model that wrote none of the product. It ran the previous audit's scripts
unchanged, once, on new seeds, and then two [fault campaigns](../decisions/project/fault-testing.md#the-campaigns-of-version-01). **No promise was broken.**

| Promise | Evidence |
|---|---|
| Durability, atomicity, exact results, at most once, definite errors | five histories on 3 to 9 servers: 188,829 reads, 50,790 updates, 180 faults, both planted errors rejected in each; the two campaigns: 292,852 operations, 229 faults |
| No partial results | ten corpora, 48 corrupt segment files, and 18 streams, of which 12 were aborted |
| Availability | recovery after every round; searches resumed 10.6 s after a replica group was killed |
| Confidentiality | no marker in a server's requests, files or logs |
| Purge | files were gone when `compact` returned; without it, deleted content was gone after 27 s, with a deadline of 32 s |

The previous audit's three findings are fixed: a gateway now sent at most 50 replies after SIGTERM. The two interface
checks that exceed documented limits still get 413.

Reading every change to the crates since 66ca380 found no wrong answer, data loss or undocumented leakage:

- The only new `unsafe` is a `prefetchw` instruction, which changes no memory.
- Every pair token now has a selector. So a server can also open the column of an alternative or an exclusion
  that it does not apply, which the [leakage table](../../crates/sealdex-scheme/src/segment/mod.rs) covers.
- `aes` went from 0.8 to 0.9, and a search of the crates found no known-answer test for it. As a check, the current build
  answered 1,500 queries exactly from a segment of 40,000 documents that a build with 0.8 had written.
- No changed test is weaker. The three planted bugs that the previous audit's tests missed now each fail a test,
  and so does applying the folded column of an excluded keyword.

Not checked: power loss, separate machines, latency, and the restriction of interactive threads, which needs
12 cores where the audit had eight.

One later commit, `41e1cce`, adds a prefetch. A model review of its diff found nothing, but the repetition of the
fault checks on it was interrupted before any history was checked.

## Model audit of definite rejections, page order and segment format 4

A model audit of commit a4cc942, by another model that wrote none of the product. It ran the earlier scripts
unchanged, two [fault campaigns](../decisions/project/fault-testing.md#the-campaigns-of-version-01) and four new checks, each once, on new seeds and
16 cores. **No promise was broken.**

| Promise | Evidence |
|---|---|
| Durability, atomicity, exact results, at most once | five histories on 3 to 9 servers: 265,265 reads, 85,923 updates, 199 faults, both planted errors rejected in each; the two campaigns: 308,242 operations, 224 faults |
| No partial results | ten corpora, 50 corrupt segment files, and 18 streams, of which 12 were aborted |
| Availability | recovery after every round; searches resumed 6.2 s after a replica group was killed |
| Confidentiality | no marker in a server's requests, files or logs |
| The HTTP API, access control, and purge by `compact` | the 244 interface checks; the two that exceed documented limits still get 413 |
| Definite errors after a lost reply (new) | 5,233 updates: none applied twice, none got 504, and the six that got 503 applied nothing |
| Exact pages in one order (new) | 8,509 pages over 120,000 documents followed one reference order, beside 263 batches, 102 imports, 11 compactions and 30 faults |
| Exact results from format 4 (new) | 28 corpora: IDs on both sides of cell sizes, ending in the bytes 0 and 1, a few long IDs, dense pair lists and documents of 2,000 keywords, with alternatives and exclusions |
| A sync precedes the acknowledgment (new) | one server under `strace`, with each sync delayed by 50 ms: 120 puts over 18 log chunks returned only after their log and fragment writes were synced |

For lost replies, a relay withheld a gateway's proposals or their replies 30 times, while another gateway compacted
or added a server. It then reset the connections, and delivered the withheld proposals up to 0.6 s later. As a
control, a build from before the change answered 504 to 121 updates: 80 for a closed session and 41 for an object
that was not durable. So the schedule reaches both new branches.

Sampled threads were restricted to each half of the cores, so the affinity rules were active.

### Tests that changed since 382f361

Reading the changes to the client and the server, and most of those to the segment format, found no defect.
No changed test is weaker. The one test that was removed with its feature covered the larger budget for pair lists.
Four bugs were planted in `sealdex-client`, one at a time, against its 46 library tests:

| Planted bug | Result |
|---|---|
| No second attempt after closing the session | caught |
| Reversed ordinals in a page | one test failed, and two did not end within 45 s |
| The tail in insertion order | no test failed, but the model test did not end within 45 s |
| 504 for a session that something else closed | not caught; it is the earlier, safe behavior |

That exposed three problems in the tests at a4cc942:

1. **`import_is_visible_at_once_even_if_a_merge_follows_it` has a race.** Without a planted bug, it failed 9 of 879
   runs in 14 concurrent processes. The five failures that were read had the right IDs, but catalog version 2
   instead of 3: the reader's background poll can see the import without the merge, which is legal. With
   `reader.synchronize()` before the snapshot is released, as in the next test, that assertion failed in 0 of 965 runs.
2. **Concurrent test processes can choose the same port.** One of those 965 runs failed to start with `AddrInUse`.
3. **`collect_matches` checks for repeated IDs only after the last page,** so a cursor that cycles makes a test hang
   instead of fail.

Not checked: leakage, latency, power loss, separate machines, and the purge deadline.

## Model audit of the larger pair-list budget

A model audit of commit bf98c9f, by another model that wrote none of the product. It ran the previous audit's
checks of real processes unchanged, two [fault campaigns](../decisions/project/fault-testing.md#the-campaigns-of-version-01) and one new check, each once,
on new seeds, sharing 16 cores. **No promise was broken.**

| Promise | Evidence |
|---|---|
| Durability, atomicity, exact results, at most once | five histories on 3 to 9 servers: 166,444 reads, 56,998 updates, 166 faults, both planted errors rejected in each; the two campaigns: 234,007 operations, 231 faults |
| No partial results | 38 corpora, 52 corrupt segment files, and 18 streams, of which 12 were aborted |
| Availability | recovery after every round; searches resumed 8.1 s after a replica group was killed |
| Confidentiality | no marker in a server's requests, files or logs |
| The HTTP API, access control, and purge by `compact` | the 244 interface checks; the two that exceed documented limits still get 413 |
| Definite errors after a lost reply, page order, a sync before the acknowledgment | 2,107 updates without a 504; 3,393 pages under 28 faults; the `strace` check |
| Exact searches over long documents (new) | three corpora with 1,001 to 6,168 keywords a document: all 7,500 queries were exact and none failed, while each of 5 servers was killed in turn (15 kills, 3 compactions) |

Reading the changes to the crates since a4cc942 found no defect. The budget depends only on the two padded counts,
so a file's size reveals nothing new. Neither divisor can be zero, and readers do not use the budget.

The `reader.synchronize()` line that the previous audit proposed landed in 7ef1d72. **That test is as strict:** its
assertions are unchanged, and the reader now always sees the import and the merge together, which is the case that
the test names. Two bugs were planted in `can_keep_catalog`: ignoring every import after the first, and ignoring only
one that a merge follows. Each failed the test's assertion on IDs in 5 of 5 runs. A first attempt, ignoring all imports,
showed nothing, since it already failed in the fixture. The changed size test keeps its bound and gains an assertion.

Not checked: leakage beyond that reading, latency, power loss, separate machines, the purge deadline, and a segment
that reaches the budget's limit of 768 MiB.

## Model audit of log format 5, the tail index, multi-search and query plans

A model audit of commit 7b289c6, by another model that wrote none of the product. It ran the earlier checks
unchanged, except that it omitted the one for long documents, with two fault campaigns and four new checks.
Each ran once, on new seeds, sharing 20 cores. **No promise was broken.**

| Promise | Evidence |
|---|---|
| Durability, atomicity, exact results, at most once | six histories on 3 to 9 servers, one through multi-search (new): 143,493 reads, 46,717 updates, 195 faults, both planted errors rejected in each |
| The same, by `sealdex-faults run` | `--seed 2321 --faults 120`: 170,696 operations, 123 faults; `--seed 2322 --faults 100 --servers 9`: 80,188 operations, 106 faults |
| No partial results | 38 corpora, 56 corrupt segment files, and 18 streams, of which 12 were aborted; a revocation and a lost majority each aborted a streamed multi-search |
| Availability | recovery after every round; searches resumed 11.7 s after a replica group was killed |
| Confidentiality | no marker in a server's requests, files or logs |
| The HTTP API, access control, and purge by `compact` | the 244 interface checks; the two that exceed documented limits still get 413 |
| Definite errors after a lost reply, page order, a sync before the acknowledgment | 2,312 updates without a 504; 3,340 pages under 29 faults; the `strace` check |
| The log keeps acknowledged entries (new) | 21,426 puts on 1, 3 and 5 servers survived 38 simulated power losses of all servers, 15 of them after short writes or failed syncs |
| A damaged log is detected (new) | after each of 26 flipped, truncated, zeroed or removed chunks, the server rejoined as a new incarnation |
| The tail is exact on every gateway (new) | 597 batches of 222,783 operations, with repeated IDs, replays and keyword rules: 11,034 exact searches under 52 faults; none of 430 large restricted batches that raced a put applied in part |
| Alternatives and up to 60 exclusions are exact (new) | 12,306 counts, pages and whole results over 300,000 documents, under 54 faults |

For a power loss, a preloaded library recorded each chunk's synced length, and the rest was truncated or zeroed from a random
offset. A control on an earlier commit dropped synced bytes too, and the check reported the lost puts. By reading, a
last record with a hole counts as corruption; [the log's documentation](../../crates/sealdex-server/src/log/disk/mod.rs) now says so.

### Tests that changed since d532339

No fault campaign's limits, timing, workload or seed changed. Only the first judgement rests on more than reading.

| Test | Judgement |
|---|---|
| A delete that names a merged run, now repeated | As strict: every attempt asserts the IDs. Two planted bugs in that rule each failed 5 of 5 runs. |
| A reused idempotency key, now retried after an unknown outcome | **Weaker in one respect:** it accepts an unknown outcome without an election. Since 7b289c6 it also asserts that the put applied nothing. The retry was removed after this audit. |
| Destroyed or stopped replicas, after a wait for their placement | As strict: the waits establish that no replica survives. |
| Purge on every server, after a wait for the marker's write | As strict: only the precondition waits. |
| In-process clusters, which now start when all servers are ready | The assertions are unchanged, but these tests no longer overlap a cluster's startup by chance. |
| Flipped bits in the log, a failed write, a killed supervisor, `collect_matches` | Stricter. |
| Bucket order in privacy at rest, reserved ports, new parameters | As strict; adapted to the new format and signatures. |

The two purge fixes, 2c8d6cc and 278e82f, came without a regression test.

Not checked: leakage, latency, separate machines, the purge deadline, real power loss, lost directory entries, and
the durability of a vote other than by reading.

## Model audit of labels, holds, walls and the faults of 0.1.0

A model audit of commit 3fd3d84, by another model that wrote none of the product, with a new Python client on a shared,
overloaded machine. **It found five defects, two of which lost acknowledged imports.** Their reproductions and two campaigns
were repeated on ee58455, which fixes all five.

### Campaigns

Six writers each own six documents, a hold and a wall, beside 1,863 imported opinions on three gateways. They upload real files and send
batches, imports, label changes, conditional puts and deletes; a model predicts each status. A request that gets 503 is not
retried, so it must have applied nothing. Each search, get and content, half of them behind the wall, must equal a state of
its writer between its start and end. Other clients increment one counter with `If-Match`, label one document, and race a new hold.
Faults were kills, pauses of up to 12 s, empty and old disks, flipped bytes, a paused majority and a restart of every process.

| Commit | Servers | `min_segment_pairs` | Reads | Updates | Faults | Violations |
|---|--:|---|--:|--:|--:|--:|
| 3fd3d84 | 5 | 0 | 22,678 | 9,072 | 92 | 0 |
| 3fd3d84 | 3 | default | 29,279 | 9,445 | 86 | 0 |
| 3fd3d84 | 7 | 0 | 20,913 | 6,334 | 138 | 0 |
| ee58455 | 5 | 0 | 19,803 | 10,244 | 112 | 0 |
| ee58455 | 3 | default | 20,594 | 11,076 | 78 | 0 |

Each ran once, for 180 s. Updates include expected refusals. The checker rejected planted stale reads and lost updates in each history.
The final export equalled the model, no server file held a plaintext marker, and no process panicked.

### Findings

The campaigns found none of these. They came from applying a documented limit, or a former fault, to a new feature.

1. **Reindexing undid an acknowledged import,** without any fault. After an upgrade, 103 of 1,863 imported documents kept their old version.
2. **A label change during an import restored the old content.** The cause is the same: the tail overrides every run, which is wrong for an
   update that read the version before the import. The documented limit for keyword rules was this fault too.
3. **A late attempt lifted a wall or released a hold.** Admin requests ignored `Idempotency-Key` and the rule for long pauses.
4. **A hold on a word did not cover a file that awaited extraction,** although a search waited for that file and returned it.
5. **`matter:(a|b)`, `matter:{a,b}` and `'matter:a'` were accepted and denied nothing.**

The fix of the first two has a cost at ee58455. A gateway that is killed while it publishes an import blocks conditional updates
on all gateways for about 10 s, and with a hold every update is conditional. That happened in 3 of 34 kills during a loop of imports.

### The faults of 0.1.0

Each schedule ran on both binaries. In a copy of 776adee, one fix at a time was then disabled; every test passed with its fix.

| Schedule | 0.1.0 | 3fd3d84 | A test fails without the fix |
|---|---|---|---|
| 24 files of 20 MB, then `compact` | no end in 60 s | 0.4 s | yes |
| Eight imports of 770 MB, with a budget of 6 GiB | not run | all stored, peak 4.2 GiB | only a unit test of the budget |
| A put of 80 MB of short strings | not run | peak 1.4 GiB | yes, that it is charged |
| An import in a paused gateway, repeated; a delete | undone, 3 of 3 | 0 of 3 | yes |
| The same for a put, after 276,000 updates | undone | 503 | yes |
| An old disk and a lagging server | delete undone, 5 of 5 | 0 of 20 if the gateway keeps its disk; recovery within 3 s | yes |
| A server drops the fragments of others | not run | not run | yes |
| `add` again, and from another directory | label and file lost | both kept | yes, for the file |
| Mistyped rules and labels | hid nothing | hidden or refused | yes |
| A backup with 560,000 keywords | does not restore | restores | exists; not disabled |
| A truncated backup and export | exit status 0 | 1 | yes |
| An import that fails after a stored part | 504; 429 was not provoked | 504 | for a restore; no import test covers the client's `qualify_error` |
| One key for files with other words | 200 | 409 | yes |
| A put, then an immediate close | 1 of 20 and 20 of 20 applied | 40 of 40 | yes |
| Deleted log files | not reported | reported, rewritten | exists; not disabled |
| A server misses a purge | ciphertext stays | purged | yes |
| A hole in the last record of two servers | no service in 25 s | 0.4 s | yes |
| A log that conflicts with the snapshot | not run | not run | yes |

### Documented limits

| Limit | Observed | Judgement |
|---|---|---|
| A late request without a key | After a pause of 1 to 2 s, a put, an atomic import and a restricted import each undid a delete | A remaining fault for the two imports, since an ordinary import is refused. A key prevents it |
| A rollback that no reachable process knows of | With the only gateway emptied too, the delete was lost, also after the intact server returned | The price of restarting with any majority; it needs four failures |
| Three replicas down, of 7 servers | 503 for 11 s, then all results | A limit |
| A slowly read search fails | 400,000 IDs arrived 20 s after a compaction | Not reproduced |
| Purge deadline of 40 s | A relabeled, deleted file was gone after 10 s | Held |
| 503 for an import | Five interrupted imports stored nothing | Held |

### Tests that changed between 6692c29 and dcc7a4d

By reading. No existing campaign's limits, timing, workload or seed changed.

| Test | Judgement |
|---|---|
| `any_majority_restarts_by_itself`, now `_with_a_gateway` | **Weaker,** as the product is: its harness reports a head before every barrier. |
| Process tests set `min_segment_pairs` to 0 | As strict for segments, but **not the default configuration.** Campaigns now have an option for it. |
| Garbage on a server that was stopped | **Narrower:** the test orders the deletion, so it does not show that a gateway does. |
| Lost replies call `send_proposal` | The same assertions, one layer lower. |
| Import failover | Replaced with the behavior. Stricter on the late attempt; 2 documents instead of 1,000, and no exited gateway. |
| The workload parses replies with the product's types | As strict, except that a renamed field goes unnoticed. |
| Client races, WAL crashes, forward privacy, storage | As strict. |

Not checked: lying servers, partitions, power loss, full disks, membership changes, sign-on, the web page, leakage and latency.

## Model audit of import ordering and renamed files

A model that wrote none of the code audited the binary of e88d43a, on 6 cores of a shared machine.

### Campaigns

The workload of the previous audit ran with new seeds. The weight of imports was raised from 0.4 to 2.5, against 16.5 for the other updates.

| Seed | Servers | `min_segment_pairs` | Seconds | Checked reads | Updates | Faults | Violations |
|--:|--:|---|--:|--:|--:|--:|--:|
| 101 | 5 | 0 | 180 | 13,744 | 3,852 | 87 | 0 |
| 102 | 3 | default | 180 | 16,364 | 3,633 | 86 | 0 |
| 103 | 3 | 0 | 150 | 23,955 | 2,727 | 70 | 0 |
| 104 | 5 | default | 150 | 19,487 | 3,159 | 93 | 0 |

Each ran once. Updates include expected refusals. The checker rejected planted stale reads and lost updates in each history.
The final export equalled the model, no server file held a plaintext marker, and no process panicked.

That workload never runs an import and a conditional update on the same document at once, so it cannot check their order.
A second one does: six loops of imports against six loops of label changes and `If-Match` puts, with gateways killed or paused for 0.5 to 12 s.
It checks that no read shows a version older than an acknowledged import, that an acknowledged label stays until the next import,
and that a refused label never appears.

| Binary | A hold exists | Imports | Applied conditional updates | Reads | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|
| e88d43a | no | 627 | 4,230 | 8,028 | 29 | 0 |
| e88d43a | yes | 620 | 2,694 | 5,903 | 23 | 0 |

As a control, it reported 436 violations in a short run on 3fd3d84, which precedes the ordering fix.

### Findings

1. **A renamed file can still leave its wall,** with exit status 0 and no warning. Six plain renames, moves and path spellings kept the label.
   These did not, against the manual: a rename onto a stored path, a swap of two names, a rename whose old path gets a new file,
   and an `add` by a key that the wall denies. Labels are looked up only for a new ID, and only among the vanished files that the caller can read.
   The manual now lists the cases; at e88d43a the fault remains.
2. **A killed gateway also delays the imports of other gateways.** Since 8626bf2, imports wait for the session of an excluded update, until it expires.
   Three of five kills of a gateway that ran only label changes delayed imports by 10 s. Under successive faults, an import of one document took up to 34 s.

### The faults of 0.1.0

The previous audit's schedules for all twelve faults ran again, as did those for late admin requests, reindexing and holds on files that await extraction.
None recurred. The old disk undid the delete in 0 of 16 runs. Eight imports of 770 MB peaked at 2.3 GiB.
After a server's log files were deleted, `verify` reported it and the files were rewritten, but one `status` right after `verify` still tolerated 2 losses.
The dropped fragments and the log that conflicts with its snapshot need a build, and did not run.

### Documented limits

| Limit | Observed |
|---|---|
| A late request without a key | A put, an atomic import and a restricted import each undid a delete; an ordinary import got 503 |
| A pause of 10 s or more | Eight kinds of request got 503 after 15 s |
| A key older than 262,144 commands | Refused if it waited in the gateway; applied again if it was sent after 276,000 updates |
| A rollback that no reachable process knows of | The delete was lost, 2 of 2 |
| Three replicas down, of 7 servers | 503 for 11 s, then all results |
| A gateway dies while it publishes | 4 of 21 kills delayed a put by 10 s, with a hold; each got 200 |
| A slowly read phrase search | 80,000 candidates and a compaction: the connection was aborted. The previous audit's search had no phrase |
| Pages are separate snapshots | 20 pages between imports, deletes and compactions: none missing or repeated |
| An import is not atomic | 504 named 175,000 documents, and as many were stored. A document deleted during an import existed afterwards |
| An export delays a purge | `compact` waited, the export was intact, and the fragments were then deleted |
| Purge deadline of 40 s | Purged after 10 s |

### Tests that changed between dcc7a4d and 74584ef

By reading, no fault test was loosened: no limit, timing, workload or seed changed, and none was removed or ignored.
Existing fault tests changed only in their error patterns, which now have named fields, and by one assertion that moved into a function.
8626bf2 cut its own regression test, which is newer than dcc7a4d, from 10 label changes to 4, and added an assertion. The audit did not run it without the fix.

Not checked: lying servers, partitions, power loss, full disks, membership changes, zones, the 429 after 60 s, sign-on, the web page, leakage and latency.

## Model audit of retries, holds, walls and input

A model that wrote none of the product used the CLI, HTTP and Chromium on local clusters with default settings, with its
own recorder, checker and mock identity provider. The binary is be73b14 unless stated. Main at 4066be6 got no campaign.

| Promise | Evidence | Result |
|---|---|---|
| I6: nothing applies after its retry | 125 pauses around changes by query and 6 in restores, with and without a key; a 13 s pause hidden from the monotonic clock | held |
| A retry with the same key ends in 200 | campaigns; one key sent to three gateways | **failed**, finding 1 |
| I6-I9: durable, atomic, exact, current and never partial | campaigns | held |
| I1: no plaintext on servers | two markers in their files and logs after each campaign | held |
| I10: a starting gateway reports a rollback | an old disk under a one-server cluster | held |
| I5: false segments are reported and replaced | overwritten blocks with valid checksums, one server | exact again after 3.6 s |
| I4: files reveal only what the docs name | three corpora of equal size | **failed**, finding 4 |
| I13: backup and restore | campaigns; 20 backups during changes of walls, each restored | held, but for finding 3 |
| I13: holds, imports without content, wall labels | 12, 24 and 9 variants | held |
| Every row of "Shared drives" | 11 directory layouts | the rows held; **variants failed**, finding 2 |
| Every row of "Access" | three providers' claims, renames, sign-out, prefixes, `monitor`, `bundle`, `protect-key` | held |
| I11: every row of "Queries" | about 100 spellings, 19 mails and archives, holds stored by fab3d6f | the rows held; **variants failed**, findings 5 and 6 |
| I11: files | 89 of 89 case lines, and 10 generated files | held |
| The page and exports | lost replies, a new wall, three tabs, expiry; three separators; Java's reader | held |

Not tried: lying servers, deletions by a gateway without a head, I2, I3, I12, partitions, membership changes, power
loss, nginx, real providers and Firefox.

### Campaigns

Five servers, three gateways and 100,000 imported documents. Five writers each change their own documents through every route,
place and release holds, and retry on another gateway while the first attempt is still open. Each read, with or without a
wall, must equal a state of its writer between its start and its end. Faults pause or kill one or two processes, sometimes
all servers, and sometimes empty a disk. In each record the checker rejected 198 to 378 of 500 reads that were shifted by 10 s.

| Seed | Binary | Faults | Writers' requests | Reads | Wrong results | Finding 1 |
|--:|---|--:|--:|--:|--:|--:|
| 2 | be73b14 | 108 | 860 | 11,642 | 0 | 1 |
| 3 | be73b14 | 423 | 8,289 | 41,252 | 0 | 2 |
| 4 | e9b3428, judged by its builder's reflog | 188 | 992 | 21,247 | 0 | 2 |

Seed 1 is void: the checker did not advance its model. In seeds 2 and 3, a writer stopped at finding 1.

### Findings

| | Fault | State |
|--:|---|---|
| 1 | A retry with the same key is refused although the request applied. A delete by query that was paused after a batch gives 409 `count_mismatch` (24 of 25), which is documented to delete nothing. Racing removals of a hold, key or wall give 404 (221 of 540) | reported; no fix seen |
| 2 | `add` stored walled files without labels: through a symbolic link, as copies, and when moved or edited after their documents were deleted | bdc9c21 fixes links, copies and renamed directories. **Open** for one moved or edited file |
| 3 | A restore dropped a wall whose name was taken, and published its documents | fixed in 6c3e336 |
| 4 | 1.2 million pairs with 5,000, 100,000 and 1,200,000 distinct keywords take 26.6, 60.6 and 88.7 MB; on fab3d6f all take 64.5 MB | the docs no longer promise to hide that count |
| 5 | In `tag:a except tag:b`, and with `andnot`, the operator was a word, so the query required `tag:b` | refused now |
| 6 | `a -tag:b, -tag:c` and `a and not tag:b.` did not exclude `tag:b` | fixed. `-tag:b,c` is still one label, because refusing it would break `client:smith,john` |
| 7 | The argument `'trade secret*'` means both words anywhere, but `'trade secret'` is a phrase | left, as INTERFACE.md specifies |
| 8 | A scan that only the second OCR pass reads keeps the warning "OCR found no text" | reported |

### Documented limits

| Limit | Observed | Judgment |
|---|---|---|
| A restore replaces a document | it removes a wall's label that was added after the backup, without a warning | a leak, by an admin's action |
| Only an admin removes a wall's label | a writer outside the wall can delete the document and put it again without the label | the same as storing a copy |
| An unread format gets a warning | a hold on a word does not cover such a file, which can be deleted | possible data loss |
| Labels keep accents | denying `client:cafe` does not hide `client:café`, and `wall set` gives no warning | a leak after a typing error |
| IDs are one namespace | a delete gives 403 for a hidden ID, and 200 for an unknown one | leaks guessed paths |
| A rollback is undetected while every witness is down | a deleted document was found until the witness returned | beyond a minority |
| Waits for dead importers add up | all writers stalled for up to 42 s; the cause was not isolated | a delay |
| A request without the same key may apply later | it did | concurrent requests, so no fault |

### Tests that changed between fab3d6f and be73b14

No test of crashes, pauses or lying servers is weaker. Import failover and the paused socket buffer are stricter, and the
forger has 17 kinds of lies instead of 16.

| Test | Change |
|---|---|
| `privacy_at_rest.rs` | **weaker**: corpora of equal size no longer need equal headers and lengths, which hid finding 4 |
| `terms_take_every_order_whatever_that_of_the_query` | **deleted**: the order of selectors is tested, but no successor was found for the shuffles of scans and probes |
| `walls.rs` | as exact as before, and stricter on the bytes of walls; it no longer bounds the bytes of paged exclusions |
| `pair_matrices.rs` | deleted with its format |

## Model audit after the last fixes of retries, holds, walls and input

A second model that wrote none of the product reran the previous section's scripts. It was given a release binary, built while main was 9df96ce.

| Check | Result |
|---|---|
| Campaign, run once: seed 5, 300 s, 4 servers, 3 gateways, 395 faults | No violation in 36,901 reads, the final exports or `verify`; no plaintext marker. The checker rejected 194 of 500 shifted reads |
| Retries with the same key | Fixed: 25 of 25 paused deletes by query and 540 of 540 racing removals got 200. A repeated creation of an API key gets 409 |
| A file that is moved out of its rule's directory, or edited without a rule, after its document was deleted | **Still fails:** `add --sync` stores it without its label, exits with 0, and a walled key finds it |
| Fences, suspension, rollback, upgrade, backups, holds, access, queries and exports | Held, but `one, or, two` is not refused |
| Case lines | 89 of 89 |
| Changed limits | A prefix of 17,000 words is answered and reveals nothing behind a wall. 60 phrases and phrase prefixes in a segment of 16,000 piped documents were exact. Truncated zstd and gzip get 400 |
| Unchanged limits | A restore removes a newer wall label; a hold on a word misses an unread file; a wall needs exact accents; 403 reveals a hidden ID |

Test changes, by reading:

| Test | Compared with fab3d6f |
|---|---|
| `fencing.rs`: one resend after 503 | Not weaker: the test is new. The resend needs a keyless, already applied attempt, and the state is still compared |
| `holds.rs`: restore into a fresh cluster | Not weaker: a released hold now stays released, which `restores.rs` asserts |
| `cluster/privacy.rs` | **Weaker,** as the product is: segment sizes are no longer compared. Token replay runs only without resident keywords, which is not the default |
| `privacy_at_rest.rs` | **Weaker** again since be73b14: one document may change the sizes in 6 of 30 corpora |
| Import failover, lying servers, storage, log and transitions | Not weaker. Four memory tests doubled their budgets, as the requests' share halved |

Not covered: lying servers, partitions, power loss, membership changes, overload, prefix limits at 500,000 documents, the page, generated scans and false segments.

## Model audit of retries, holds and walls, repeated

A model that wrote none of the product used HTTP and the CLI on local clusters, with its own scripts, recorder, checker and mock
identity provider. The first pass ran a release binary of f5d69f9 on a machine with a load of 60 to 80 on 32 cores.

| Promise | Evidence | Result |
|---|---|---|
| Nothing applies after its retry | 40 paused changes by query of 4,500 documents; 14 paused restores; 10 paused imports of several chunks; a 13 s pause hidden from the monotonic clock | held |
| Updates are durable and atomic, and reads are exact and current | campaigns; the recorder | held |
| The model check finds the faults of lying servers | both fixes were reverted: "a minority has forked a gateway", and "a read lacks a head that its gateway knew" | held |
| A starting gateway reports a rollback | an old disk under a one-server cluster | held |
| False replicas are replaced | only the project's `false_files` tests | passed |
| A restore installs protections first, keeps walled and held labels, and revives no key or hold | nine forms of labels, in the tail and in runs; reads and deletes during a restore; 16 walls created during one; a backup of fab3d6f | held |
| A held file stays held | imports without its words through 18 routes and forms; unread files, also after an upgrade, an export and a restore | held |
| A file stays behind its wall | 23 changes on 4 layouts; a lost mount; 189 runs of `--sync --delete` under 68 faults | **failed**, findings 1 and 2 |
| An import erases no content | 18 forms; 90 races with a put. The page's case was not tried | held |
| Only an admin removes a wall's label | 15 spellings on 11 routes, in the tail, a run and a segment; 24 requests that were in progress at a wall, hold or revocation | held |
| Walls follow people | a rename, `--person` keys, grants, `/firm/tax` | held, but for finding 3 |
| Prefix refusals, `monitor`, a replaced admin key, `protect-key` | one schedule each | held, but for finding 6 |
| A retried creation of a key returns the same secret | 20 races of four attempts; the recorder | held |

The recorder has five writers with three documents each, beside 20,000 others, on five servers and three gateways. They use every changing route
but those of walls, and retry on another gateway while the first attempt is open. Each reply must be the model's, and each read, with or without
a wall, must equal a state between its start and its end. Faults pause or kill up to four processes at once, or kill all servers.

### Findings

| | Fault | State |
|--:|---|---|
| 1 | A walled file that was copied over a stored path, or moved there and added by a walled key, left its wall. So did the bytes of a deleted document whose label no `add` had recorded | fixed in 2857d45 |
| 2 | A new file in a directory whose documents were all deleted got no label and no refusal | fixed in 74f76c6, if an `add` saw the label |
| 3 | Since 3047c29, an empty or relative `end_session_endpoint` prevented every sign-in | fixed |
| 4 | A restore got 504 in 3 of 3 runs while its documents gained a walled label, with a seal after every fifth. Each part is built again only a few times | open: a refusal, now documented |
| 5 | A restore that overlapped one of another backup with equal documents got 200 without its API keys. The first pass missed the window | fixed in 60ed15d |
| 6 | Just after one gateway restarted with a new admin key, another accepted the old one for one request, which created a key (1 of 2 runs). Writes with the built-in key run no barrier before they are authorized | fixed: they run the barrier too |

### Campaigns

Each seed ran once. "Second" is the mode of `docs/internals/testing.md` that reaches the servers' segments.

| Binary | Mode | Seeds | Faults | Checked operations | Violations |
|---|---|---|--:|--:|--:|
| f5d69f9, db8ca9e | default | 1901, 1902, 1905 | 159 | 389,427 | 0 |
| f5d69f9, db8ca9e | second | 1903, 1904, 1906 | 156 | 375,470 | 0 |
| 0c12a6c | default | 1911-1913, 1915, 1916, 1931-1934 | 594 | 1,613,800 | 0 |
| 0c12a6c | second | 1922, 1923, 1941, 1942 | 215 | 557,122 | 0 |
| 0c12a6c | both | 1914, 1917, 1918, 1921 | 205 | 483,709 | **8** |
| 60ed15d | default | 1951-1958 | 537 | 1,310,670 | 0 |
| 60ed15d | second | 1961-1963 | 164 | 435,129 | 0 |

The eight were one `Crash` and one `Liveness` in each of four campaigns: a gateway died of SIGHUP during the brief pauses, when the shell
that had started them in the background exited. The same launch without the product reproduced it: of four `sleep` processes, only the stopped one
died of SIGHUP, in 2 of 2. Their histories had no violation. Later campaigns ran under a shell that waited.

The recorder ran on the first three binaries: 416 faults and 80,105 reads, none wrong, and no plaintext on servers. The checker rejected 209 to 312 of 500
reads that were shifted by 10 s. The slowest write took 36 s. The other scripts ran again on 0c12a6c, and those of overlapping and late restores on 60ed15d.
Since d119448 a put or delete with a key skips its first barrier, so 88 of them were sent to a paused gateway after a revocation, wall, hold, label or
import through another. Each got the right reply.

Not tried: lying servers beyond the project's tests, power loss, the page, real providers, and a key older than 262,144 commands.

### Limits that remain

| Limit | Judgment |
|---|---|
| A deleted document's file that is edited and also leaves the directory that `add` was given is stored without its label | Neither path nor bytes identify it. A leak, unless the parent was synchronized before |
| Under `--path-labels`, a file that moves to another client's directory gets that client's label | The rule decides |
| A label that no `add` saw, in a directory whose documents are all deleted, is not required of a new file | Nothing records it |
| A document that was walled after a backup and then deleted returns without that label. So does one that only a key's `--deny` hid | By an admin's action |
| A newer backup does not revoke a key that an older one installed | A restore only adds. The manual implied otherwise |
| Denying `cafe` does not hide the label `café`, nor `client:"acme corp"` one with two spaces | A leak after a typing error |
| A rollback is undetected while every witness is down | Beyond a minority |

### Tests

| Test | Judgment, by reading |
|---|---|
| The matters' model (038531b) | As strict: it still allows one state after a restore, which now must keep the label. f686c0a changed the product, not the harness |
| Import failover | Restored: 1,000 documents, with an exited and a surviving gateway and a pipe. It asserts that the request is not atomic, and replays it after a delete and a compaction |
| Restart without a reported head; garbage on a stopped server with a real client | Both exist |
| `running_client_recovers` (6405509) | As strict: the assertions are unchanged, and the reader can no longer bypass the liar |
| `fencing.rs` (ddd8f5a) | Stricter: a retried creation of a key must succeed |
| `drives.rs` (4e6c2f0) | **Weaker,** as the product is: a file name is no evidence outside its directory |

## Model audit of the key rotation

A model that wrote none of the product audited `5de4bad..8a6045e`. It added the rotation to the campaigns, and followed the manual with scripts
on clusters of up to five servers and three gateways: 20,000 or 40,000 texts, a file of 40 MiB, a hold and a restricted key, mostly with a writer on each gateway.
A script's check compares an export, six searches, the hold, the key and `verify` with their expected results.

| Promise | Evidence | Result |
|---|---|---|
| Every guarantee holds during a rotation, and afterwards the new key suffices | the campaigns | held |
| A rotation resumes after a crash | 18 rotations with gateways, servers or both killed within 1.2 s of the switch. After each, every process was killed, one server got a disk from before it, and the gateways empty disks and only the new key | held |
| A reachable gateway without the key prevents the switch | no key, another key; a revoked gateway with an open backup does not | held |
| A gateway that missed the switch disturbs no other | down; paused; running through a second rotation. The others had no error and no request over 0.2 s | held |
| A mistake loses nothing | the old key removed before or during a rotation, on one or all gateways and under `local`; an interrupted command; swapped or equal keys | **failed**, findings 1 and 2 |
| It waits for imports and backups | two half-sent imports; a backup that was read slowly. Backups from before, during and after it restore under their keys | held |
| Servers drop the old files | file hashes before and after. Only `heads` stayed, until the gateways' next deposits. A server that was down kept 426 files after 15 s and one after 30 s. A stopped gateway's cache went at its start | held, as documented |
| It works with a minority down, and directly after an upgrade | one server down and one erased; data of fab3d6f | held, but for finding 3 |
| Proximity is exact with three copies | 1,176 random queries against an oracle, before, during and after a rotation | held |
| A replaced admin key writes nothing | 16 requests on four routes that waited in a paused gateway | held |
| A gateway listens once it can search | the first accepted search after 10 starts with an empty disk | held |
| An import respects holds | a held document with other text, another label, or unchanged, after 25,000 others; the matters | held |

### Findings

| | Fault | State |
|--:|---|---|
| 1 | With swapped key files, or one key twice, `rotate-key` rotated nothing, exited with 0, and told the operator to destroy the old key, which was in use | fixed in dfc5c9a: it refuses |
| 2 | If the gateways were restarted neither after one rotation nor for the next, it reported the earlier one as finished, with the same steps | dfc5c9a adds a warning. The exit status stays 0, since the command must be repeatable |
| 3 | A put of fab3d6f that was retried after the upgrade, a rotation and the removal of the old key applied again, and undid a delete. Its request ID derives from that key. Before the removal it gets 409 | open, now documented |
| 4 | A gateway that missed the switch answers 500, and the CLI does not try its other URLs: 8 of 8 searches failed. `/health` is 503 | fixed after the campaigns: it answers 503 |
| 5 | One server with a full disk kept a rotation from finishing for the 90 s that it was full. Only the gateways' logs name it. Service went on | open, now documented |

### Campaigns

Each seed ran once, but for 2003, whose first start failed before any fault: an audit script had taken a gateway's port without its UDP lock.

| Binary | Mode | Seeds | Faults | During rotations | Rotations | Checked operations | Violations |
|---|---|---|--:|--:|--:|--:|--:|
| 37d1f33 with a draft of 4dca7d3 | all three | 2001-2005 | 203 | 167 | 18 | 670,459 | 0 |
| 4dca7d3 with the fix | default, second | 2011-2013, 2021, 2022 | 314 | 246 | 31 | 962,751 | 0 |
| 3d02cc8 | all three | 2031-2033, 2041, 2042, 2051 | 644 | 513 | 52 | 1,613,181 | 0 |
| 8a6045e | default | 2061-2064 | 457 | 346 | 39 | 1,199,699 | 0 |
| 8a6045e | second | 2071-2073 | 343 | 246 | 28 | 867,144 | 0 |
| 8a6045e | heavy | 2081 | 87 | 62 | 4 | 196,624 | 0 |

A rotation waits about 10 s for the sessions of restarted gateways, so many of those faults precede the rewrite. The script's 18 kills avoided that wait, but all
came while five or six runs remained. No test aims at the moment between the purge and `FinishKeyRotation`.

With a mutation that neither probes objects nor copies contents, the CI test and seed 2006 both failed: `verify` found an object without authentic fragments.
Ordinary merges copy small contents under the new key anyway, which is why the campaign stores one that fills an object.

Not tried: sign-in tokens across a rotation, protected key files beyond the project's tests, lying servers during a rotation, power loss, and the leakage figures.

### Limits

| Limit | Judgment |
|---|---|
| Finding 3 | A wrong answer under default settings, but the retry must outlast an upgrade and a rotation |
| Findings 4 and 5; a slow backup delays the finish, by 112 s in one run | Clear errors or delays. Nothing is lost |
| Old files on a server that is down, and in a stopped gateway's cache | Removed on return. They need the old key |
| All servers return with disks from before a rotation | The running gateway answered 503 |
| Denying `cafe` did not hide `café` | No longer a limit |

### Tests

| Change | Judgment |
|---|---|
| 4ecda11 | As strict: a wait replaces an `unwrap`, and the writer must still find a leader other than the liar |
| 8934479 | The assertions are unchanged, and the removed case is a documented limit of Rust clients. The scenario's tests with honest servers no longer meet a lagging follower by chance |
| That case, for gateways | Only the model check and a starting gateway had it. 5a33e9b adds a running gateway on real servers. It returns the deleted document if the barrier ignores the others' heads |

After the fix of finding 4, the author ran seeds 2101 to 2103 with default settings on 97603a0: 131 faults, 14 rotations and 379,378 checked operations, with no violation.

## Model audit after the last fixes of the key rotation

A model that wrote none of the product read `8a6045e..5b8e4b7`, and ran the release binaries of 5b8e4b7 on 32 shared cores, at a load of up to 190.
**It found no wrong result and no lost update.** Each seed ran once, with `--faults 70`.

| Mode | Seeds | Faults | During rotations | Rotations | Checked operations | Violations |
|---|---|--:|--:|--:|--:|--:|
| default | 2201-2203 | 228 | 118 | 9 | 351,338 | 0 |
| second | 2211, 2212 | 143 | 48 | 7 | 256,552 | 0 |

| Promise | Evidence | Result |
|---|---|---|
| A gateway that missed the switch answers 503 and applies nothing | 11 kinds of write, with and without an `Idempotency-Key` | held |
| So does a write that is in progress at the switch, unless it gets 504 | 44 writes on four clusters: 21 got 503 and applied nothing; 23 got 504 and had applied, at least in part | held |
| The CLI uses another gateway | `search`, `add`, `import`, `label`, `delete`, `backup`, `export` and `verify` | held, but for findings 1 and 2 |
| A reachable gateway without the key prevents the switch, and a starting one does not | 20 of 20 refusals; 5 of 5 rotations directly after `local --gateways 2` | held |
| `add --sync` needs only the new key | 3,000 files after one and five rotations, and 40,000 after one: every unchanged file and deleted document was skipped | held |

### Findings

All are open at 5b8e4b7.

| | Fault |
|--:|---|
| 1 | `rotate-key` keeps waiting if its status poll fails over to a gateway that missed the switch, which answers 200 with the old epoch. In 2 of 2 runs it still waited 60 s after the rotation had finished, and returned when that gateway restarted with the key |
| 2 | With that gateway's URL first, `status --check` fails with "the cluster has no leader" on a healthy cluster (3 of 3). Its status counted 1 document of 20,001 |
| 3 | Of a ZIP member of 257 MiB, not even the first word is indexed, although `docs/guides/files.md` promises the text before a limit. The file gets its warning |

### Documented limits

| Limit | Observed |
|---|---|
| 16 size limits of requests and queries | 200 at each limit; one above it, 400 or 413 that names the limit |
| Nested archives, 900,000 words, 64 MiB of phrases, tar; a file over 1 GiB | Stored with a warning; refused |
| A phrase after 64 MiB is not found | A hold on it still protects the file. But a dry run of a delete by query that excludes the phrase selects the file |
| Words are compared by 256 bytes | A word with another suffix matched |
| Holds compare accents | A hold on `client:cafe` reported 0 documents, and one with `client:café` could be deleted |
| Purge on absent servers | One that was down purged within 20 s of its return. A removed one still had its 15 MiB after 40 s |
| A backup from before a rotation | Refused as a base, and for a restore without its key. The documented procedure restored it |

Not tried: the heavy campaign, the 429 after 60 s, an import whose gateway is cut off, limits on concurrency, connections, total settings, CPU time and OCR,
prefixes at 500,000 documents, sign-on, the page, lying servers, power loss and leakage. Limits that earlier sections record were mostly not repeated.

### Tests

| Change | Judgment |
|---|---|
| The slow leader (48f08d1) | Stricter: it requires a logged transfer, where an election passed before. Delays and the timeout of each replacement are unchanged. Both versions passed 4 of 4 runs, and failed 4 of 4 both without transfers and without `MIN_TRANSFER_INTERVAL`. Without transfers, the new one rejected three replacements by election |
| `RUST_TEST_THREADS=8` (5b8e4b7) | By reading, no test's assertion, timeout, workload, seed or own concurrency changes, and deployed servers share no address space. CI meets fewer accidental stalls. The audit did not reproduce the lock contention |

## Model audit of the fixes of those three findings

Another model that wrote none of the product read `4c1e6af..af3462c`, and ran the release binaries of af3462c on 32 shared cores. Each seed ran once, with `--faults 60`.

| Mode | Seeds | Faults | During rotations | Rotations | Checked operations | Violations |
|---|---|--:|--:|--:|--:|--:|
| default | 2301, 2302 | 123 | 71 | 11 | 320,711 | 0 |
| second | 2311 | 64 | 45 | 4 | 137,956 | 0 |

| | State at af3462c | Evidence |
|--:|---|---|
| 1 | Fixed | `rotate-key` exited with 0 while the other gateway still lacked the key (1 run) |
| 2 | Fixed | That gateway answers `/v1/status` with 503, and `status --check` passed with its URL first (3 of 3). Its `/metrics` has `sealdex_has_leader 0` |
| 3 | Fixed, but see 4 and 5 | The first word of a ZIP member or a DOCX part of 257 MiB is found. So is the text of a truncated gzip file, of a member with a wrong CRC, and of a small member after an oversized one. Each file has a warning and unchanged bytes |
| 4 | New, open | If the limit or a truncation splits a UTF-8 character, that whole line is decoded as a legacy code page, so its non-ASCII words are not found. That happened in 9 of 40 truncations of a gzip file with one Russian line, and to the whole body of an oversized DOCX, which is one line. A plain text file that is truncated there gets no warning |
| 5 | New, open | An oversized member now counts toward the file's limits on words and phrases. After one with 1,000,000 distinct words, a word of the next member was not found; after one with 257 MiB of text, a phrase was not. Both get the documented warning. By reading, both were found before 8a93486 |

`NOT has:warning` kept a truncated gzip file and a ZIP with a wrong CRC out of dry runs of a delete by query that otherwise selected them.

## Model audit of the fixes of findings 4 and 5

Another model that wrote none of the product read cead18c and ran its release binaries on a shared machine. Each seed ran once, with `--faults 60`.

| Mode | Seeds | Faults | During rotations | Rotations | Checked operations | Violations |
|---|---|--:|--:|--:|--:|--:|
| default | 2401, 2402 | 129 | 67 | 9 | 328,190 | 0 |
| second | 2411 | 62 | 40 | 3 | 117,730 | 0 |

| | State at cead18c | Evidence |
|--:|---|---|
| 4 | Fixed, but see 6 | The Russian word was extracted from 40 of 40 truncations, 9 of which split a character. Oversized DOCX files and truncated XML and plain text decode correctly. A split character after only ASCII on its line is still decoded as a legacy letter (`cafÃ`), and truncated plain text still gets no warning |
| 5 | Fixed for a ZIP member that is itself oversized; open for a nested one | The word and the phrase of the next member are found. But after an oversized `big.log.gz` in a ZIP, a word of the next member is not, because the order depends on the size in the ZIP's directory. That file gets the documented warning |
| 6 | New regression, open | A legacy last line without a newline is decoded as truncated UTF-8 if it ends in a lead byte and its other non-ASCII bytes form valid UTF-8, even after lines that are not UTF-8. `JOSÉ’s café` in Windows-1252 becomes `JOSɒs caf`, and `Рік` in Windows-1251 becomes `г`, with no warning. Searches missed these words, and a hold on `café` allowed the delete (200); with a final newline it refused it (409) |

Of 291 short files without a final newline (97 strings in 14 legacy encodings, many chosen to trigger finding 6, each with 3 prefixes), 57 were extracted differently than by an
earlier binary whose commit was not identified. Of those, 27 were correct before and are wrong now, and none became correct.

## Model audit of the fix of finding 6

Another model that wrote none of the product read b942282 and ran its release binaries on a shared machine. Each seed ran once, with `--faults 60`.

| Mode | Seeds | Faults | During rotations | Rotations | Checked operations | Violations |
|---|---|--:|--:|--:|--:|--:|
| default | 2501, 2502 | 121 | 94 | 11 | 367,804 | 0 |
| second | 2511 | 62 | 48 | 6 | 184,408 | 0 |

| | State at b942282 | Evidence |
|--:|---|---|
| 4 | Fixed for text; open again for a DOCX with fewer than 16 non-ASCII characters before the split | The word was extracted from 40 of 40 gzip truncations, and from short truncated text, HTML, XML, JSON, CSV and EML files, which are displayed in a legacy encoding. But `office/xml.rs` uses `decode_file`, which has no alternative reading: searches for `договор` and `müller` missed an oversized DOCX, although `docs/guides/files.md` promises the text before a limit. It gets its warning, and a hold refused its delete (409). A split character after only ASCII still gives `cafÃ` |
| 5 | Open for a nested member | Not repeated; the commit does not change archives |
| 6 | Fixed | Searches find `josé`, `café`, `рік` and `andré`, and a hold on `café` refuses the delete (409). `extract --all` has the correct text for 189 of the 291 short legacy files, the same ones as at 5b8e4b7 |
