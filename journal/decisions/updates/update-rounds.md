# Rounds of an update, and the loss of a leader

## Problem

On 40 separate servers with two gateways, update p99 was 174 ms and 10.2 cores were busy. An update took four rounds in series: a barrier
for the caller's rights, the proposal with its Raft round, a barrier that confirms the commit, and the exchange of heads.

## Method

40 server processes and 2 gateways on one machine, 700,000 documents in 16 segments on tmpfs, `day` with 300 users, 3,000 searches and 800 updates a second.
The kernel has no `netem`, so a patch slept before and after each call: lognormal, with a median of 0.7 ms plus the timer's rounding, and a p99 of 7 ms.
That gave a median search of 20 ms, against 17 to 23 ms on separate machines. The patch also counted calls, and switched each change in the running cluster,
in random order for 4 s each. It is `experiments/log-rounds.patch`, against 33c1178. Percentiles are medians over single seconds.

The 32 cores were shared at a load average of 70 to 185. With normal priorities, one variant's median search was 35 ms in one series and 43 ms in the next, so
the cluster ran under `chrt -r 1`. Latencies then repeated within 1 to 3 ms. CPU time still varied by a quarter, and the machine counts no instructions.

| Four runs each | Calls a second, thousands | Search p50 / p99, ms | Update p50 / p99, ms |
|---|--:|--:|--:|
| Before | 14.7-14.9 | 20 / 30 | 47 / 67 |
| **No barrier before an update** | 14.9-16.2 | 20 / 30 | 34 / 50 |
| and barriers without a search 13 ms apart, not 9 | 14.7-15.0 | 19 / 29 | 34 / 49 |
| that, and **Raft rounds 29 ms apart, not 19.5** | 13.3-13.5 | 20 / 30 | 40 / 57 |
| that, and long polls for commits instead | 16.2-16.3 | 19 / 30 | 30 / 45 |
| No barrier before an update, and one for every second search batch | 13.8-14.0 | 21 / 32 | 34 / 49 |

The bold changes are kept. Before them, 6,000 calls were scans and probes, 3,850 Raft, 2,500 witnesses, 1,100 digests, 800 proposals and 450 syncs.

## No barrier before an update

Documents already had an optimistic guard. Only the caller's rights needed the barrier, and all of them are settings. So the proposal requires the
count of writes to all settings, which servers and gateways both check. Any definite error may come from an outdated replica, so the gateway discards it and takes the earlier path.
A request without a key keeps its barrier, which bounds its arrival. Without searches, whose barriers updates would join, calls fell from 10,650 to 8,050 a second.

## The servers' CPU time is the log's

Searches alone kept 1.3 cores of servers busy, and updates alone 3.1. A follower's profile is flat: 22% kernel, 18% tokio, 8% allocator, 7% openraft, and no function of ours above 1%.
So only the number of rounds matters. In seven runs each, the longer interval took servers from 3.35 cores (3.14-3.48) to 2.95 (2.67-3.36), with a third fewer fsyncs and
second barrier rounds. It spends 5 of the 13 ms that updates gained. A barrier for every second batch gave 3.32 (2.68-3.88), which is no gain.

## Rejected

- **Long polls.** While it has proposals in flight, a gateway keeps a request at the leader and at a majority, which they answer when they apply the next commit.
  That removes the writer's barrier and the second round safely, because it confirms commands as a follower's sync does. But it costs each gateway 25 calls a round,
  which searches' barriers otherwise cover, for 4 ms. With eight gateways that would be 10,000 calls a second.
- **Counting a witness that is ahead of the leader's reply, if the replica has its head.** No gain beyond the noise.
- **Acknowledgments that the leader relays** stay [rejected on paper](../log/shared-barriers.md). Commit-only calls therefore remain.

## The leader

The logs of 40 separate one-core servers showed 15 transfers for slowness in a minute, each a pause of 160 to 290 ms. The load that made the leader slow followed
every transfer, and each successor measured itself while idle. There is now one such transfer a minute at most. After each, an update in flight could
meet a conflict and get 504. Versions only grow, so most conflicts are permanent: the gateway checks that in its verified chain, and starts another round.

A read without a leader also waited for the election if a minority had applied a last commit, which no majority could then confirm. After a second timeout it now ignores
those servers. That adds no attack, because their replies could have been delayed, and the model check covers the weaker rule.

| The leader | Runs | Search p99 in the worst second, ms | Update p99, ms |
|---|--:|--:|--:|
| is paused | 6 | 39-54 | 196-301 |
| is killed | 6 | 29-36 | 131-170 |
| is killed, as the third and the sixth in a row | 2 | 3,800-3,900 | 143-146 |

The last row is probably the rebuild of segments: successors have adjacent numbers, as the members of a replica group do. **The 1.5 s that one kill cost on separate
machines was not reproduced**, before or after these changes, so its cause is unknown.
