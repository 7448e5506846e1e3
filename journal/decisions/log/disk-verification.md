# Detecting old disks and surviving full ones

## Problem

openraft assumes that storage neither forgets nor fails. A voter that returns with an old disk can
help to elect a leader that lacks acknowledged entries, and one storage error stops the node for
good. The options below were compared by reasoning; only the chosen ones were built.

## Evidence of a rollback

| Evidence on peers | Why not, or why |
|---|---|
| A boot counter | A copy taken while the process ran has the current counter. |
| The last acknowledged log ID | It can legitimately decrease when a conflicting suffix is truncated, and it misses votes. |
| A new incarnation at every start | Safe, but a restarted majority has no leader to admit it. |
| **A count of log writes** | It never decreases, covers votes and entries, and shares their fsync. |

The counts must outlive the leader, so it writes them to the log every 250 ms. That entry raises
every count by one, so a new entry is written only when some count has grown by more.

Verification needs only reports, which an unverified server gives too; requiring a leader would
deadlock a whole-cluster restart. Incarnations are random because a counter repeats when a server
is removed and added again. A stale log is deleted only after a quorum has committed its
replacement, which proves that it was not the last copy.

## Full disks

Restarting the Raft node after an error would move the applied state backwards, and opening the log
may itself need space. Instead the store keeps the entries in memory, and a thread makes the
write-ahead log equal to them. After an error it reopens the files and repeats that, so Raft sees a
slow fsync. The price is about 40 MiB of memory, partly shared with the tail, and one more thread
handoff for each write: the writer thread takes 8% of the CPU in the 5-voter measurement of
[group-commit.md](group-commit.md).

Three server processes were tried with a file size limit of zero. With only the leader limited, it
transferred leadership and no update failed. With all three limited, the first version also failed
searches, with "no leader is known": the leader tried to transfer, and nobody could store a vote.
It now transfers only if a majority can write, and counts a "disk full" reply as proof that the
peer is reachable. Searches then succeed, updates name the full disk, and an update sent 1 s after
the limit was lifted succeeded.

## Found in the source of `raft-log` 0.4.6

The first write-ahead log used this crate. It was [replaced later](update-latency.md).

- A record that ends beyond the file is taken for a torn write, and the file is truncated there. A
  flipped bit in a length could thus delete the rest of a chunk. Each length now has its complement
  beside it. A test flips every bit of a small log and never gets a shorter one.
- A missing first chunk looks like one that was purged. The store checks that entries are contiguous.
- The open chunk is never deleted and cannot be closed on request, so purged ciphertext would stay
  on disk. A purge fills the chunk with 8,192 idempotent records first.
- By default each fsync first waits 1 ms for more writes. The store sets that to zero.

## A gap in the first version

Since the files are read only at the start, damage to a running server's log went unnoticed, and
could have reached a majority before any restart. Servers now rewrite these files hourly.
