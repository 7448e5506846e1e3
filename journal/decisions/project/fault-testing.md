# Fault testing

## Problem

The promises concern what clients see while processes fail, so the test has to be a recorded history
of real processes, with millions of operations. A general linearizability check of one history is
exponential, and an update with an unknown outcome stays concurrent with everything after it.

## The checker

| Option | Outcome |
|---|---|
| One register for each document | Not built: it cannot see a half-applied batch, or a search that mixes two instants. |
| One writer for each document, compared with a model | Not built: it never races two gateways on one document. |
| Linearizability of groups of 32 documents | Chosen. 216,167 operations are parsed and checked in 2.3 s (development build). |

A batch stays in one group, and a search of all groups is projected onto each. A document's keywords
and content are functions of its version, so a state is 32 integers. One pass keeps the set of possible
states. Clients allow 4 unresolved updates in a group, which bounds that set.

An import is not one atomic write: it is ordered at one time and becomes visible later, and updates
in between win. The checker gives it two transitions. I assumed that the limit of 4 covered that too.
But the check of seed 13 (9 servers, 300 faults) was still in one group after 5 CPU-minutes, and I
stopped it, so that run has no verdict and is not counted. The likely cause is several unknown imports
in one group, each multiplying the states by up to 34. With one unresolved import for each group, it
has not recurred.

## Partitions

All peers dial the same address for a server, so a plain TCP proxy cannot tell callers apart. The
relays terminate TLS with the test cluster's certificates. That identifies the caller without
privileges, and lets every test scan all requests for plaintext.

## Does the harness find bugs?

The first 937 faults found nothing, which could also mean a weak harness. So I planted six bugs in
the product, and ran about 50 faults at 300 operations a second against each, once.

| Planted bug | Random faults | With directed scenarios |
|---|---|---|
| Request IDs are not deduplicated | 38 violations | not run |
| A merge drops concurrent deletes | 70 violations | not run |
| The read barrier needs no witnesses | missed | 1 stale read |
| A timeout is reported as 503 | missed | 1 refused put that applied |
| Old disks are not detected | missed | missed in 53 faults, where its scenario was not drawn; then a diverged log after 94 |
| An object counts as durable without spare fragments | missed | not run |

The misses had plain causes. Clients of an isolated gateway all blocked on updates within milliseconds,
so nobody read during the 750 ms in which a deposed leader still answers. Few faults outlasted the 5 s
operation timeout. And an old disk is harmless unless the server was part of a bare majority. So every
fourth client now only reads, with a 50 ms timeout, and three directed scenarios build those schedules.
The first rounds of a campaign run all three.

The harness waits up to 120 s for `status` to report full redundancy before it damages other servers, which
hid the last bug. [A later scenario](../../measurements/campaign-scenarios.md) does not wait, and finds it.

## Bugs found

13 completed campaigns checked 1,927,269 operations across 2,190 faults. None had a wrong answer, a
lost update or a leak. Two failed to recover. Each bug below has a test that fails without its fix.

1. **`status` overstated the tolerated losses** (found by reading, then reproduced). A rejoining server
   counted as a voter once its incarnation was committed, before Raft had swapped it in. With 3
   servers, `status` allowed one loss, and killing the leader then left no quorum. It now counts voters.
2. **A founder could not rejoin after its seeds were removed** (seed 22). Servers 1 and 2 had been
   replaced, and server 3 got an old disk. It cleared its log, which held the only current addresses,
   and waited forever. Remembering the old log's addresses would not help an empty disk, so the leader
   now announces itself to silent members.
3. **An isolated leader blocked the election** (seed 31). Of 6 servers one was killed, and the leader
   had lost some of its links. It refused requests but kept sending heartbeats, so the followers that
   it still reached supported no candidate. Four connected servers had no leader for the whole 120 s.
   An isolated leader now sends probes that do not count as leader contact.

In 174 checks for service during faults in a minority, 171 waited at most 0.41 s. The other three
waited 3.7, 6.2 and 10.0 s, all with 9 servers. That fits a segment whose three replicas were all
faulty: it is rebuilt only after the 10 s liveness timeout.

## Mistakes in the tests

- The churn test's bound of 32 MiB for each server was below the 40 MiB that the log may keep by
  default; the server used 38.7 MiB. The bound stayed, and test clusters take a snapshot every 1 MiB.
- The control of the file size test assumed that 8,000 distinct keywords give a larger file than 800.
  Both gave 359,872 bytes. The control now adds unpadded entries for frequent keywords.
- One gateway died of SIGHUP. The test's shell had exited while the gateway was paused, and the kernel
  signals an orphaned process group that has a stopped member. Start background campaigns with `setsid`.
- The test that destroys every replica of a segment failed once in CI, and once in 160 local runs, 16 at a time.
  There the writer had substituted server 6 for server 8, and repair copied the segment to server 8 after the test
  had read the list of replicas. One replica survived, so nothing was rebuilt; every answer was right. The test now
  waits until no server plans to copy or drop the segment. Its faults and assertions are unchanged.

### Model review of that change

A model that did not write the change checked it. **Verdict: the diagnosis fits, and the test is at least as strict.**
A right answer from a segment that is still in the catalog requires a surviving replica. The wait excludes only
runs in which one survives. With a planted substitution in every write, the changed test passed 16 of 16 runs.
The old one also passed 35 of 35, so that experiment did not reproduce the failure.

The review found an older weakness. With rebuilds disabled, the test failed only 2 of 6 runs. The others passed
after about 90 s, because a merge also replaces a lost segment. The client test
`lost_segment_is_rebuilt_in_the_background` now requires the same run to serve again, and failed 6 of 6 with that defect.

## Repeated runs of the test suite

Each test binary ran in a loop with 32 test threads on machines with 8 cores. A machine ran one `cluster` binary, or
two of the next five. Some disks were capped at 5,000 operations a second. For overload, a machine ran six binaries;
the first such column also includes machines with two binaries and 2,000 operations a second.

| Failed runs | Before | After | Overload, only ports fixed | Overload, later |
|---|--:|--:|--:|--:|
| `cluster` | 0 of 80 | 0 of 133 | | |
| `cli` | 1 of 105 | 0 of 184 | 1 of 134 | 0 of 106 |
| `sealdex-client` | 1 of 104 | 0 of 181 | 18 of 128 | 4 of 100 |
| `http` | 1 of 107 | 0 of 187 | 4 of 127 | 2 of 107 |
| `log` | 0 of 106 | 0 of 182 | 1 of 131 | 0 of 105 |
| `storage` of the server | 0 of 102 | 0 of 187 | 1 of 124 | 1 of 101 |
| Each other Rust binary | 0 of 42 or more | 0 of 147 or more | | |
| Python client, and web page | | 0 of 98 each | | |

Causes in the product:

1. **Two processes chose the same port,** because it was released until its server started. A UDP socket with the same
   number now reserves it. A bound TCP socket does not exclude another process's probe with `SO_REUSEADDR`.
2. **The gateway closed a connection after an unread body without `Connection: close`,** and the client lost its next request.
3. **A reopened local cluster could find its port in use.** The new supervisor can take the lock before an old process
   has seen its release. The processes now hold a second lock until they exit.
4. **One purge timed out after 30 s.** By openraft's source, a purge that a leader has postponed does not resume after
   it steps down, until the next snapshot. This cause is inferred: 5,800 runs with more logging did not repeat the failure.

Wrong assumptions in tests, each replaced by a wait for the same condition: that a new cluster is ready within one
operation timeout, that a server writes an entry before it applies it, that a delete's lookup takes under 250 ms, and that
no election makes a rejection ambiguous. Client tests also assumed that stopping the listed replicas loses a segment.
My first fix, a wait for its placement, still failed 5 of 16 runs on newly booted machines: a former substitute keeps
an unlisted file, from which repair restores a replica. Those tests now purge the servers first.

Of the 7 later failures under overload, one was the ambiguous rejection. A retry there made the test weaker, and was removed again. The other 6 were timeouts, an
expired session and status 503. The likely cause is starvation of the low-priority threads that all servers of a test
process share. No timeout was raised, and no run gave a wrong answer.

### Four suites at once

One CI run on b9f7b12 failed beside a release build, and its log was lost. So four copies of the suite ran at once for 400 s, at a load of about 70.
Four tests failed, 8 times in all; which of them was the lost failure is unknown.

| Test | Cause | Change |
|---|---|---|
| A local cluster's rotation | Product: a gateway that missed the probe under the next key, and answered the one under the current key, was reported to lack the key | It is probed again. A new test loses that message |
| The slow leader | The test unblocked links twice. In the other failure, by inference, an election replaced the leader, whose successor may then transfer | It requires a transfer first |
| Two tests that read 50 or 60 records at once | "The server sent nothing for 2s" | `RUST_TEST_THREADS=8` in CI |

I had blamed such timeouts on low-priority threads, but they were on the interactive lane. A single first poll of a request took up to seconds, and most
threads in state D waited in `do_mprotect_pkey`, which thread creation and the allocator call. All clusters of a test process share that lock.

| The client's 218 tests, several processes at once | Runs with a failure |
|---|---|
| 32 threads each, 4 processes | 10 of 12 |
| 8 threads each, 4 processes | 0 of 4 |
| 8 threads each, 8 processes, at a load of 130 | 0 of 8 |

Most of those failures were timeouts. Two tests failed assertions, on a liar's quarantine and on a replica count; by reading, a stalled honest server
explains both. None was a wrong answer.

## Power losses with log format 5

`sealdex-faults clients --seed 1501 --duration 330 --rate 1000` ran against a development build with 5 servers and
2 gateways on separate machines. Of 33 power losses that dropped unsynced writes, 18 hit all servers at once.
301,701 successful operations had no violation, and no server had to discard its log.

## The campaigns of version 0.1

Release builds, except where stated. No run had a violation.

| Arguments of `sealdex-faults` | Commit | Successful operations | Faults |
|---|---|--:|--:|
| `run --seed 2321 --faults 120` | `7b289c6` | 170,696 | 123 |
| `run --seed 2322 --faults 100 --servers 9` | `7b289c6` | 80,188 | 106 |
| `clients --seed 924 --duration 330 --rate 1500` | `a4cc942` | 430,266 | 33 |
| `clients --seed 1501 --duration 330 --rate 1000` | a development build with log format 5 | 301,701 | 33 |
| Total | | 982,851 | 295 |

The `clients` runs had 5 servers and 2 gateways on separate machines. The first had 9 partitions
and 24 power losses that dropped unsynced writes, 15 of them on all servers at once. The second had
only power losses, 18 of them on all servers at once.

## Large data

Those campaigns had 8,192 small documents, and missed a merge that deadlocked on 12 files of 20 MB.

Scaling up the ordinary workload was rejected: its history holds one access for each group that a search
covers, and its checker tries the orders of unresolved imports. The heavy workload runs beside it instead.
Each document has one writer, which retries until it is acknowledged, so the versions that a read may
return are a range and each reply is checked at once. A backup of the whole cluster cannot be restored
into it without undoing the other clients' writes. So backups are checked in a new cluster, and restores
come from a third one that holds only the restorer's documents.

The first run (105 faults, 80,847 operations, a development build) failed where no fault was injected:
a read in the one-server reference cluster got "the server sent nothing for 5s". **A wrong guess:** that
the low-priority threads starved, as the machine's load average was 80. But every such failure was a large
read. A server stops reading a connection while 8 MiB of responses are unwritten, and looked again only at
its next timer tick. After a tick without input it scheduled no other, so a response that took over half a
second to drain hung the connection. The channel now reports when its queue has drained. Some of the
failures under overload above, which were put down to starvation, may have had this cause.

## A search succeeded although every server lied

`no_answer_is_wrong_when_all_servers_lie` failed in 9 of 130 runs on 2 cores. The first guess was that a replayed reply equalled the true one.
Excluding such replies changed nothing: 9 failures in 205 runs. The cause was the list cache. A keyword that an earlier search had as a wall needs no
server, so its search succeeds whenever it gets a batch of its own.

The test now requires the error from a client with an empty cache, and from the other client that error or the exact answer. With the answers
checked, 184 of 184 runs passed, with 16 right answers from the cache. A model review found that the first replacement accepted any error, which was corrected.

## Campaigns before the matter clients

Release builds of commit `e88d43a`. No run had a violation.

| Campaign | Seeds | Successful operations | Faults |
|---|---|--:|--:|
| `heavy --rate 300` with real files; seeds 62 and 63 with `--min-segment-pairs 1000000`, the product's default | 61 to 63 | 325,065 | 561 |
| `run` on 3, 5 and 9 servers | 71 to 73 | 392,416 | 248 |
| `clients` on 5 servers and 2 gateways, each a separate machine | 81 | 226,008 | 33 |

The last had 17 partitions and 16 power losses that dropped unsynced writes, 10 of them on all machines at once.
These campaigns sent no label changes, holds or walls; [model audits](../../measurements/promise-audit.md) covered those under faults.

## Matters

The campaigns had no labels, holds, walls, changes by query or restores. Adding those to the groups of 32 documents would have multiplied
the checker's states, so matters have their own model of four documents. Each matter's backup comes from a new one-server cluster: a
backup of the tested one would overwrite the other clients' documents. Holds alternate with periods without any, because one hold makes
every update conditional. Development builds, on an overloaded machine:

| Binary | Campaign | Faults | Successful operations | Violations |
|---|---|--:|--:|---|
| fab3d6f | 3 servers | 3 | 5,352 | 3 `ReadPastWall` |
| fab3d6f | without the writer's reads during the first restore | 8 | 20,133 | 6 `ReadPastWall`, 3 `RevivedHold`, 1 `RevivedKey`, 1 `IgnoredHold` (a document before its hold) |
| fab3d6f | without any reads during it, or later restores | 28 | 45,207 | 2 `LateWrite` |
| 6e4afa2 | default settings, `--rate 200` | 28 | 42,880 | none |
| 0550ed3 | segments, 1 MiB snapshots, `--rate 300` | 120 | 163,144 | none |
| 0550ed3 | small `heavy` | 26 | 22,240 | none |
| 0550ed3 | default settings and options | 112 | 396,995 | 1 `Liveness` |

Only a matter's first violation is reported, so the second and third runs used a temporary patch to get past the commonest one. The last
run's gateway could not receive for 17 s while a server was removed, and then served no update for three minutes.
