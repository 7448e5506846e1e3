# An independent test of partitioned gateways and of the audit log

A model tester that wrote neither read their code, listed the promises, and checked them on real processes on one busy machine. Times are wall times under that load.
**No search returned a wrong, partial or walled result.** It found one endless stall and five flaws of the audit log, of which two remain.

## Partitioned gateways

| Promise | Check |
|---|---|
| Every gateway gives the same whole reply | 250 random searches of every form, with up to 3 pages from random gateways. Each must satisfy a Python model, and equal the reply from before the division, with its order, scores and excerpts |
| Nothing walled changes a reply | The same, for keys that deny a label, a rare word or a phrase, or require a label, while walled documents change and the others are stored again |
| A batch is atomic, and visible at once | Batches move a word between documents. Each search for it must find exactly 12, and the writer's own search the right 12 |
| A wall or a hold binds at once | Right after a new one, a delete and a put through a random gateway must fail, and a search must omit what it covers |
| Faults cost only time | A reply is right, or has the status 429, 503 or 504. It is repeated until it succeeds |

    SEALDEX_BIN=target/release/sealdex python tests/known_bugs/soak_partitioning.py DIRECTORY 330 2

That has 12 servers, 5 gateways and 6,000 documents in 8 leaves, of which the status showed 3 or 4 on each gateway. It first plants errors in IDs, orders, counts, scores, facets and fields,
and the checker rejected all 900 and 829 of them. The other runs were variants of it that are not kept.

| Run | Binary | Compared | Wrong |
|---|---|--:|--:|
| 21 faults: kills, pauses, empty and old disks of up to 3 gateways, compactions | `main` before `5d0fda5c` | 8,444 pages, 148 rounds of rules | 0 |
| The same with 24 faults | `bb3acdab` | 7,388 pages, 146 rounds | 0 |
| An upgrade from `d5e956bc`, first with the old segments kept; a key rotation; revocations down to two gateways, and a kill of one | `bb3acdab` | 2,817 pages | 0 |
| 24 servers, 6 gateways; the leaves go from 1 to 16 and back, twice | `e9a5a675` | 7,958 pages | 0 |
| Mailboxes, families, term reports, exports and changes by query, against a gateway that holds everything | `e9a5a675`, `bb3acdab` | 1,534 replies each | 0 |
| 71,872 passages of court opinions: long text lists, chained proximities, over 400,000 facet values, a wall of 36,000 labels; against such a gateway | `e9a5a675` | 5,042 pages | 0 |
| The same with a budget of 160 MiB, 47 damaged files in `index-cache`, and 160 concurrent expensive searches | `e9a5a675` | 1,883 pages | 0 |
| A cold start of one gateway; an outage of all servers; new addresses; two owners that missed a rotation | `e9a5a675` | 792 pages | 0 |
| `sealdex-faults run --partitioned --gateways 5 --servers 7 --faults 60 --seed 8812 --rate 300`, with network, disk and clock faults only | `e9a5a675` | 112,374 operations | 0 |

The first run also reported some updates as errors, because the test's own holds refused them. Its holds now omit the changing documents.

| Servers cut off from | Searches of the other gateways, before | Since `bb3acdab` |
|---|---|---|
| 3 of 5 gateways, which still reach the others | 503 for the whole 60 s, while the status showed every segment with two owners | 503 for 23 s |
| 1 of 5 | | The running ones take 1 to 5 s, and later ones under 0.7 s |

While both owners of a slot were gone, the deletion of a mailbox got 503, and some imports 504. Once a search got 503 for an unreadable object; its retry succeeded, and the cause was not examined.
Not tested: HTTPS between gateways, zones, the removal after 5 minutes, and more than 16 leaves.

### The prefetch

Another model tester read `36cadd36`, and compared a build that has it with `bb3acdab`. Only the soak's script is kept.

| Check | Result |
|---|---|
| The soak for 240 s with seed 41: 14 kills, 11 of them with an empty or old disk, and 2 compactions | 8,496 pages and 144 rounds of rules, none wrong |
| Its workload with 78 pauses of gateways or servers for 0.05 to 2.2 s, around a prefetch's lifetime, and 19 compactions | 7,276 pages and 122 rounds, none wrong |
| A paused coordinator misses the revocation of two gateways, and then reaches no server | Its search got 503, but **each revoked gateway received 74 KB of prefetch calls,** which contain the queries. With `bb3acdab`, at most 2 bytes. The fix came after this test |
| 24 clients send multi-searches of 32 over 60,000 documents, and half of the requests are abandoned after 50 ms. Three alternated runs | The coordinator peaks at 775, 609 and 670 MiB, against 378, 389 and 377, and has at most 304 MiB 3 s later. Without abandonment, both take 372 to 399. Unclaimed prefetches are bounded by time, not by bytes |

What servers receive was read in the code, not traced: a prefetch that expires or names other segments repeats the search's rounds, as a retry does.

## The audit log

| Promise | Check | Result |
|---|---|---|
| No reply before its record is durable | `strace` delays each `fdatasync` of the file by 1.2 s. 17 requests, among them streams and refusals | Each head took at least 1.2 s |
| No record is lost, and none is falsely missing | About 10,000 searches during kills, stops, midnight forwards and backwards (libfaketime), and a key rotation | Each answered one has its record, and the log is complete |
| A loss or an edit shows | Ten changes of one file, a stopped gateway, and a reader with a wrong clock | [Three flaws](../decisions/access/audit-log.md#the-end-of-a-chain), fixed in `1ece854e` |
| Retention deletes only what has expired | A clock that jumps ten years ahead | Nothing is deleted at once |
| | The retention is set through that gateway | **It deletes all its earlier files.** The reader reports them as missing |
| | A clock that was behind by more than the retention | **The records of that time are deleted, and the log counts as complete** |

A gateway has no second clock to compare with. The first is fixed by counting the later files, and the second by [the order of their writes](../bugs/fixed/access/late-clock-expires-audit-records.md).
