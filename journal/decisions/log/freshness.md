# Stale reads, deletions and false replicas under lying servers

## Problem

A model review of fab3d6f returned a deleted document in two ways. A gateway kept only the highest head of its peers, so a
longer fork displaced the writer's. And the membership that defined a quorum was predicted without the chain's checks, so
a leader made itself a majority with expired removals. Both were decisions buried in code with I/O, which only scripted lies reached.

## Decisions

| Question | Rejected, on paper | Chosen |
|---|---|---|
| Which heads to keep | One for each certificate: a gateway that loses its disk and is shown a fork displaces its own | One for each certificate and disk, until the replica includes it. It names the author's last command, which can be checked beyond the window of digests |
| Whose majority confirms commands | The members that the gateway already has: after a long absence they are gone | The members after the commands that pass every check |
| A rollback that a starting gateway finds | Telling only the gateways that the servers list: they need not answer | Also those in a file beside the head. The process retries instead of exiting |
| Deletions by a gateway without a head | Waiting for every registered gateway: a dead one stops purges, and a fork can precede a registration. Servers refusing snapshots that lack their own head: they cannot authenticate one | Gateways deposit heads with each server, outside Raft, and a deletion needs a chain with all of them |
| False replicas with valid checksums | A hash in the catalog: it changes the checkpointed format. A rebuild after any failed check: one liar causes endless rebuilds | A tagged hash at the end of the file. The server checks the hash and the gateway the tag |

What remains: a deposit is up to 2 s old, and 5 s more on disk. The files of later updates are unprotected if their writer
vanishes just then. A leader that refuses *valid* removals can still apply them, so the liars must be a minority of every membership that
an operator has requested.

## The model check

`log/model_tests` searches breadth first over the real verifier, barrier decisions and head table. It is bounded at four to six events,
with 6,000 to 88,000 states in each of four scenarios. A barrier is one event, so interleavings inside it, the timers and the queue
of waiters are not covered. Raft is abstract. The search is about 30 lines, and it memoizes barriers, so stateright was not used.

| Removed | Result |
|---|---|
| One head for each gateway | a stale read after five events |
| The checks in the predicted membership | one liar forks a gateway in one event |
| A restarted witness must have caught up | a stale read without any liar |
| A majority of the verified members | a read that no honest server supports |

The tests of the start, the deposits and forged replicas also failed with their fixes switched off.

## Wrong guess

Sending the last chunk to each replica directly protected the trailer from a lying peer, but broke the test that a segment is sent once.
The writer reads the trailer back instead.
