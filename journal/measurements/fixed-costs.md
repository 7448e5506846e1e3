# Idle and fixed costs

All figures are from one shared machine of 32 virtual cores at a load average of 70 to 145, from each thread's `schedstat`.
0.1.0 is a release build and the others are dev builds, so wakeups compare better than CPU time.

## Idle

The cost is wakeups, about 70 µs each. A follower had about 155 a second. Its timers were 40 a second for the leader's duties,
20 heartbeats, 10 samples of page faults and 5 checks of the log's size. The duties now wait for leadership, the other two
for activity, and heartbeats are 100 ms apart because [pings](../decisions/log/failover.md) detect failures. These were measured only together.

| Servers | Wakeups a second, 0.1.0 / before / after | Percent of a core, 0.1.0 / before / after |
|--:|--:|--:|
| 5 | 1,098 / 1,172 / 725 | 7.0 / 8.8 / 6.3 |
| 40 | 7,107 / 7,220 / 3,699 | 47 / 63 / 39 |

Heartbeats, connection ticks, the storage's timers and each gateway's barrier every 100 ms remain.

## At 3,000 searches and 800 updates a second

With 40 servers, 2 gateways and 40,000 documents, 0.1.0 used 3.1 cores: 1.6 in the followers' request threads, 0.5 in their log
writers, 0.3 in the leader and 0.6 in the gateways. By calculation, search batches cause about 12,000 calls a second and rounds 4,000.

The authenticated log made barriers wait until followers have applied a commit, so the commit-only calls that
[pacing](../decisions/log/group-commit.md) had removed are needed again. Rounds are twice as far apart instead: the same calls and half the
fsyncs, for a calculated 5 ms more of mean update latency with 40 servers.

Chunks are now preallocated with zeros. Alone, a write of 8 KB with its `fdatasync` took 237 and 156 µs of CPU time when it
appended, and 78 and 112 µs when it overwrote.

A comparison on the cluster failed. Its four variants took 3.4 to 3.9 cores, with median searches of 150 to 350 ms,
because the machine was saturated. Neither change has a measured gain on a whole cluster.

Not tried: sending each round to only a majority, which would slow the barriers that ask the others; longer batch intervals.

## The longer interval was undone

On 40 separate machines with 10,000,000 documents, the servers used 10.4 cores with 0.1.0 and 10.1 with both changes and the
authenticated log, in one run each. The median update went from 22 to 41 ms. With a visible cost and no gain of its own
shown, the interval is back at 250 µs for each follower.
