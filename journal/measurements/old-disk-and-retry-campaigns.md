# Campaigns against old disks and retries

A model tester, which wrote neither, tested [the evidence of a recovery](../decisions/log/recovery-evidence.md) and
[durable jobs](../decisions/updates/durable-jobs.md). Faults ran for 55 minutes, several campaigns at once, on development builds from `b8b546e3` to
`6cf602fb`. The machine had 32 cores and a load of 60 to 200. Data was on tmpfs. Only `sealdex-faults` is in the project; the other campaigns were scripts.

## The promises

| Promise | Checked by |
|---|---|
| Old disks in a minority undo no acknowledged update, under any partition | old disks, `sealdex-faults`, directed schedules |
| That also holds for Rust clients, stale lists of gateways or members, and disks of the previous release | directed schedules |
| An empty or damaged `head` is no evidence | directed schedules |
| No file is deleted that a recovery needs | every content and `verify` after a compaction and a rollback |
| Recovery is unaided with all servers, or with a majority and all gateways. One dead gateway stops no update | recoverable restarts, directed schedules |
| The status names whom a server waits for, and `node accept-loss` loses nothing unless a disk is old | directed schedules |
| A retry repeats no step, keeps [the writes since its job began](../../crates/sealdex-client/src/jobs/concurrent_writes.rs), and respects holds and walls | jobs, histories |
| A canceled or expired job applies nothing further, and its retry gets 410 | jobs, directed schedules |
| The CLI reports an expired retry as an unknown outcome, and applies it once | a proxy that drops the reply, for 8 commands |
| A retry from before the upgrade changes nothing | 7 finished or interrupted requests of `d5e956bc` |

## Counts

| Campaign | Runs | Minutes | Faults | Checked | Violations |
|---|--:|--:|---|---|---|
| `sealdex-faults run`, half of the runs with only old and empty disks, kills, pauses and partitions | 14 | 50 | 548 | 416,890 operations | 0 |
| Old disks: a bare majority acknowledges, a minority of it rolls back, the rest is absent, and each gateway runs, restarts, is emptied or is cut off | 10 | 42 | 155 rounds | 37,065 answered requests | 0 |
| Recoverable restarts under load, with an absent, old or empty minority | 10 | 41 | 357 rounds | 159,918 answered requests | 0. An update succeeded within 4 s |
| Histories with a window of 256 commands. Five runs lost unsynced writes on loop devices | 10 | 36 | 257 rounds | 226,969 requests, 1,191 of them with 428 | 0 of 720 documents |
| Jobs with a window of 64, before the fixes | 46 | 24 | 93 interruptions | 104 jobs of 4,300 documents | in every run: finds 2 and 3 |
| Jobs, in five runs without the writes of those finds and in six after the fixes | 11 | 42 | 204 interruptions, 11 key rotations | 171 jobs, 35 of them canceled | 0 |

Three kinds of reports were errors of the tests, and are not counted above:

- Two runs of `sealdex-faults` with a window of 64 reported 6 violations. It replays keys for 60 s without `Sealdex-Log-Index`, and such a request is new by
  the documented rule. A replay preceded each report. So that tool cannot test a small window.
- Two runs of the jobs, and 60 replies in the histories, took a correct 403 for a violation: a restore had quarantined the document.
- A directed schedule had its proxy drop the reply of a read instead of the update.

The checkers reject planted errors. An accepted loss after a rollback gave 210 reports, and a retry under a new key gave 24 wrong documents.
The checker of histories rejected 118 of 120 altered ones; both others lacked one put.

## Finds

| | Trigger | Result | Found by | State |
|---|---|---|---|---|
| 1 | Two conditional writes of a document in one seal, between the attempts of an import | The retry revived the deleted document | reading | fixed in `fc9dc927` |
| 2 | A restricted writer's put over the line's version | The retry overwrote the put | jobs | the same |
| 3 | A conditional or restricted delete during a restore, once it is sealed | The document returned in quarantine, without any fault. `d5e956bc` kept it deleted | jobs | the same |
| 4 | A flipped byte in the newer slot of `head`, and one old server disk | A deleted document returned | reading | fixed in `7b33f943` |
| 5 | A gateway with a copy of another's data directory, and one old server disk | The same | directed schedules | the same |
| 6 | An old disk undoes an update that no gateway has seen | The server that had applied it refuses the leader until `node accept-loss` | reading | [open](../bugs/open/unacknowledged-update-blocks-server.md) |
| 7 | A retry without `Sealdex-Log-Index` after 4,096 other jobs | 409 instead of 200. Nothing applies | reading | a documented limit |
| 8 | A power loss just after `node revoke-gateway`, which also loses a server | The others wait for the revoked gateway, because a restart forgets that the revocation was applied. They did not after 10 s | directed schedules | [fixed](../bugs/fixed/log/recovery-waits-for-revoked-gateway.md) |

The scripts of finds 1 to 5 pass on `6cf602fb`. No random campaign found 1, 4 or 5: each needs two rare events on one document or one write.

## Replaced tests

The tests that replace those of the withdrawn promise and of the earlier releases' retries keep their assertions or add some. One is weaker:
`accepted_loss_keeps_the_update_of_a_reachable_server` makes one attempt at a race for which its predecessor made up to eight. That script, with
`node accept-loss` added, passed 8 of 8 attempts with seven servers, and 8 of 8 with a long election timeout.

## Not tested

- The retries of the Python client and of the page. The former was only read.
- The limits on open jobs and on recorded writes.
- Rust clients under random faults. They ran in six directed schedules.
- A gateway's old disk together with a server's, unless another gateway had the head. That is beyond [the claim](../../crates/sealdex-server/src/log/recovery/decision.rs).
