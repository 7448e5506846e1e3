# Gateways as witnesses against old disks

## Problem

[Write counts](disk-verification.md) prove a rollback only if a reachable peer saw the lost writes.
With three servers: copy B's disk, kill C, delete a document, kill A and B, restore the copy, and start
B and C. Five seconds later, start A. A script ran this on `sealdex local` with the roles shuffled. B was
paused for the copy in half of the runs and restarted in the others, and half restarted the gateway.

| Binary | Delay after the deletion | Runs | Document back | No recovery in 30 s | Correct |
|---|---|--:|--:|--:|--:|
| 0.1.0 | none | 24 | 21 | 0 | 3 |
| 0.1.0 | 0 to 100 ms | 24 | 14 | 6 | 4 |
| with heads | 0 to 100 ms | 24 | 0 | 0 | 24 |

With heads, the cluster was healthy 0.4 to 3.1 s after A's start.

The runs that never recovered had looked like a second fault, and I first suspected a deadlock in the
election. They are the same fault. A gateway polled the log every 100 ms. If a poll fell between the
deletion and the kills, it saw the later fork and answered `log_diverged` until its restart. Otherwise
it had forgotten the index of its own acknowledgment, and served the fork.

## Options

| Option | Result |
|---|---|
| Wait for all servers after a restart | Safe, but one dead server then stops every restart. |
| The head is a command index and a digest | A server knows neither for entries that it has not applied, so it cannot judge a candidate. |
| **The head is a Raft entry ID** | One comparison with the candidate's last ID. |
| Peers relay the heads that they have heard | A partitioned peer's report can be an hour old. Instead a reply names the peers, and the gateway calls them. |
| Vote as soon as every listed gateway has reported | Written and removed: the list comes from the old disk, and may lack the gateway that matters. The wait is always 2 s. |

Three cases were missing from the first sketch:

- "Heard from a leader" is not enough. If C was the leader and was only partitioned, it still believes
  that it leads, and B has forgotten its vote for A. So the leader must be confirmed by a majority without B,
  and B refuses entries of a term below a head.
- B may also have forgotten elections in which no command was committed, so that no head has their terms. B and C then
  elect a leader of a lower term than A's, and A overwrites its entries later. So a server that starts without
  all peers skips about a million terms.
- A start is counted only after the log is verified. Counted earlier, a few restarts of an old disk
  would make up for its lost writes.

## A slow rejoin that did not recur

One emptied server of nine had once taken 56 s to count again, with no logs kept. On 0.1.0, 600 rounds
that each emptied one or four of nine servers did not reproduce it: 400 idle, 50 under light updates and 150
under batches with contents. The slowest took 4.4 s. A lost wakeup in the transport, found separately, stalled
connections after responses of 8 MiB and could have delayed the repair of large objects. Nothing shows that it was the cause.

## Files of a running server

An hourly rewrite through a purge needed a leader and reported nothing. Now lengths are checked every 2 s and
checksums every 10 minutes, and a repair writes all entries from memory as one record. The data directory
itself is not created again, because its file system may have been unmounted.

A server that is down during a purge could purge at every start, but a partitioned one does not restart. So the gateway
commits a command when it skips a server.

A damaged last record is a crash if a whole sector of it is zeros and no valid record follows. A flipped bit is
still corruption, except in a record that has a sector of zeros by itself; peers then see a rollback.
