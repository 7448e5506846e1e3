# Pacing the log

## Problem

Every server votes, so one Raft round costs the leader a call to each follower, and every server an
fsync. One round for each of 800 updates a second would be 31,200 calls a second with 40 voters.
openraft then sends a second call to each follower that carries only the new commit index.

## Method

`tests/log/measurement.rs` of `sealdex-server`: all servers in one process with two worker threads
each, loopback TLS, one shared virtual disk. For 8 s, open loop, it sends 800 updates of 600 bytes
and 1,000 `Sync` requests a second. CPU is that of all servers and the load generator together.

The machine (32 virtual EPYC cores) ran other builds at a load average of 33 to 75, so latencies
are noisy, and fsyncs of all servers queue on one disk. There is no network delay. Nothing here was
measured on separate machines.

## Options

All rows batch the waiting proposals into one entry and keep one entry in flight. Test profile,
40 voters, two runs a row.

| Design | Calls a second | Commit p50 / p99, ms | Cores |
|---|---|---|---|
| **Rounds 250 us per follower apart, no commit-only calls** | 3,828; 3,771 | 12 / 21; 15 / 24 | 3.9; 4.8 |
| without the interval | 7,923; 3,917 | 8 / 19; 19 / 47 | 6.4; 4.3 |
| with commit-only calls | 7,513; 4,314 | 13 / 21; 29 / 83 | 4.6; 3.5 |

Each of the two measures halves the calls by itself when rounds are fast. In the second runs of the
last two rows the machine was slower and rounds took longer than the interval, so one entry in
flight was already a form of pacing.

openraft has no switch for commit-only calls. The network client answers one itself by repeating
the follower's last acknowledgment. Followers then apply an entry one round or one heartbeat late.
Gateways read only from the leader, so that delays no search. A server that forwards proposals, as
repair does, waits for its own state, and so still gets the calls.

## A wrong guess: small clusters need no pacing

With 5 voters the interval is 1 ms, and nearly every update got its own round: about 620 rounds a
second. Release profile, three alternating runs:

| 5 voters | Cores | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| 1 ms interval | 2.13; 2.53; 1.97 | 2.9; 2.4; 2.6 | 37; 18; 7 |
| **5 ms while proposals are concurrent** | 1.21; 1.13; 1.14 | 6.3; 6.4; 6.2 | 23; 12; 11 |

That trades 4 ms of update latency for a core that searches can use. A single sequential writer
never has a second proposal waiting, and keeps the short interval.

Of the remaining CPU, `perf` puts 62% in the kernel, 28% of the total in `finish_task_switch` alone,
and no function of Sealdex or openraft above 0.5%. The cost is thread wakeups in a virtual machine.

## Result

Release profile, one run a row except for 5 voters.

| Voters | Commit p50 / p99, ms | `Sync` p50, ms | Cores, idle / loaded |
|---|---|---|---|
| 5 | 6.3 / 12 (medians of three) | 0.34 | 0.06 / 1.1 |
| 40 | 15 / 37 | 1.4 | 0.28 / 2.8 |
| 100 | 72 / 171 | 3.4 | 0.83 / 3.2 |

No request failed. The 100-voter row has 100 fsyncs a round on one disk; that this is its
bottleneck is likely but was not isolated.
