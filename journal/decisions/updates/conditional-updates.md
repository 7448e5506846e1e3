# What a conditional update costs

**Problem.** An update from a walled key ran two barriers and read the record that it replaced. Holds with prefixes cut the
update rate, and labelling by query crawled beside a few tags.

All figures are single runs of a release build with 3 servers and 2 gateways, on tmpfs and loopback of a shared 32-core
machine. Each change was switched off by itself in one binary.

## Barriers and reads

One barrier now serves the authorization and the first read. The resident index decides walls, grants, protected labels and
holds, and a record is read only if that leaves doubt. `day` with 100,000 documents, 800 updates and 40 searches a second;
bytes and calls are for one search with its 20 updates:

| | KB | Calls | Cores | Update p50, ms |
|---|--:|--:|--:|--:|
| Neither | 233 | 126 | 1.71 | 6.0 |
| One barrier | 239 | 85 | 1.34 | 6.9 |
| No reads | 67 | 115 | 1.69 | 6.1 |
| Both | 64 | 77 | 1.32 | 5.8 |

Loopback shows no gain in latency. Two serial round trips are gone, which was not measured on a network.

Not built: replacing the last barrier by a precondition that no setting has changed. The writer would read a stale replica,
so successive updates of one document through two gateways would be refused, which shows servers that they are related.

## Holds

The search for all holds ran under one lock that every update took, and a failure was not remembered. Now an update waits only
for its own run, for the first 2 s of a search, and a failed one is repeated after a minute. Holds on labels need no search.
Replacements a second by 8 clients in 20,000 texts; the released column differs by all other changes too:

| | Released | Now |
|---|--:|--:|
| No hold | 1,269 | 1,245 |
| 300 holds such as `client:7 abcd*` | 359 | 1,190 |

## Changes by query

One concurrent write made readers refuse a batch of 2,000, whose records were then all read again. Refusing single operations
would need a new format, and lose the exact count. Instead a refused batch is divided by 16, and records are cached and looked
up again just before the commit. Seconds to label 20,000 documents:

| | Alone | Beside 4 clients that tag |
|---|--:|--:|
| Neither | 1.5 | over 25 |
| Cache and second lookup | 1.3 | over 25 |
| Division | 1.7 | 3.0 |
| Both | 1.4 | 1.7 |

**A mistake.** Without its own barrier, a round that followed a backoff read a stale replica, and always lost to a writer that
never paused. A refused round now restarts at once or, as often, after a backoff and a barrier.
