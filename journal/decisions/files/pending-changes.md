# A pending change excludes everything else

## Problem

A container's change commits once, and then reaches its members in batches. Model testers found 16 ways to lose or disclose a document by acting between two batches, after as many had been fixed one by one.

## Decision

While a container has a pending change, no request writes it or its members, and none uses them by query. So one check of walls suffices, and any client can repeat a step.

| Option | Why not |
|---|---|
| Check the caller's walls in each batch | Needs the caller in the record, and leaves the repeated step and the partial export |
| Record a cursor for each step | A new format, and a member's write still has no order with the change |
| Merge a new change into the pending one, as before | Each pair of changes is a case of its own |

A request waits up to 5 s for each step, and takes over one that has had no batch for 2 s. Taking over at once would make 32 concurrent writers repeat the same 100,000 members.

## Guards

Readers refuse a conditional update only for a write to one of its own hashes. So a write of members that has seen an idle container needs a hash in common with the commit of a change.

| Option | Why not |
|---|---|
| Each write of a member also writes the container | All writes in one mailbox would conflict, and servers would see a get of it |
| A guard chosen by the member's hash | A batch of 100 members takes nearly all guards |
| Removals of rows | They stay in row runs until the last merge |
| **64 hashes that no document has** | Chosen. A client takes them in turn, one for each container of an update. A change deletes all, which adds about 2.4 KB (calculated) |

## Checks that outlast a seal

A seal outdates every round that is in progress, and with guards so does each write of a member. A check of 100,000 members then never commits.

| Option | Result |
|---|---|
| Read members only if a hold depends on the changed labels | Built. It covers the usual case, a wall's label under a hold on the matter, but not steady writes of members |
| Cache each member's verdict across rounds | Each round still lists all members, which takes longer than a second for a million |
| Guards with values, as a version of the members | Rows that outlive their container, and a new format |
| Follow the log during the check | Needs every update between two seals, which a gateway can miss |
| **After a slow round or three failed ones, lock the container** | Chosen. The lock is an empty pending change, so it needs no format, and it expires like any stalled change. Its commit has no guards and cannot starve. Its first renewal writes them |

A batch by query that checks more than 16 containers is divided instead.

## Queries

The test and the search share one pinned snapshot: a test before and after the search misses a change that begins and ends in between. The request is refused if the container may get a matching member, judged by
its labels other than `folder:`, or if a stored member matches without the terms that the change affects. Protected labels, which a new member may inherit, were first to count as unknown too. Then every export of a
walled matter would have waited for every other user's mailbox. Without that, such a query is refused from the first stored match on, and before it has the result from before the upload.

## Later holds

A batch leaves a held member as it is, and the request gets 409. Any client may have applied the batches, so they set a flag in the container, which needs cluster version 11.
The first version instead looked at the members afterwards. The model-based test broke that within seconds in each of three runs: a retry no longer knows which change its first attempt had committed.
A replacement that adds a held label and lacks a member ends the same way, because the label reaches that member first. Nothing is lost, so that stays.
A move that stopped would leave a mailbox under two IDs, so the hold waits for it instead. Refusing the hold would leave all its other documents unprotected meanwhile.

## Cost

Release builds, 3 servers and a gateway with 4 threads, on 32 cores with a load average of 80 to 95.

| Case | Result |
|---|---|
| Plain puts over 64 connections, in four alternating runs | 2,606 to 3,206 a second before, and 2,561 to 3,477 after. The gateway took 272 to 308 µs for each before, and 288 to 310 µs after |
| A label for 100,000 held members, beside 800 large puts a second | 19.9 s, with 23 seals |
| The removal of a label that their hold names, while four clients also label members | 43.0 s, with 39 seals. 24 of those clients' 1,482 requests got 503 |

## The model-based test

It failed within 20 s with each of these switched off: the exclusion of writes, the test for queries, that for full exports, the holds in a batch, the 409, the hold's wait for a move, the withheld bytes and the
refusal of a download during a split. It missed the last three until it chose their overlaps directly. The guards, the lock and the limits have only their directed tests.

## Withheld bytes

Comparing the number of members at each download needs no format, but shows servers a search for each download of an admin. So the record has a flag.
At first nobody got such bytes. If `--sync` has only skipped the copy of a document that was deleted elsewhere, that made the original of each held message unreachable. An admin, who may store that copy anyway, now gets them.
