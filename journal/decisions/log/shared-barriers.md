# Fewer calls for barriers and updates

## Problem

800 updates a second kept 12 cores busy on 48 machines. Each walled update ran three barriers of 24 calls, each Raft round cost
every follower two calls and an fsync, and every search waited for an election.

## Method

One otherwise idle machine of 32 virtual EPYC cores, a release build, 40 servers on loopback, 200,000 documents, `day` with 300 users and
800 updates a second. Data was on tmpfs, so fsyncs are counted but cost nothing. A temporary patch switched each change in the running
cluster, in random order, for 5 s each. The ranges are of three runs. Percentiles are medians over single seconds. The first row emulates
fab3d6f with those switches. Nothing here was measured on separate machines, where a round trip is over ten times as long.

| 2 gateways, 3,000 searches a second; each row adds to the last | Cores | Calls a second, thousands | Fsyncs a second | Search p50 / p99, ms | Update p50 / p99, ms |
|---|--:|--:|--:|--:|--:|
| Before | 12.2-13.2 | 82-92 | 4,030 | 2.5-3.7 / 6.6-13 | 13-14 / 20-24 |
| Callers share barriers, which back off | 9.2-10.0 | 36-54 | 4,000 | 2.0-3.8 / 4.5-8.4 | 13-17 / 19-27 |
| No second barrier for a conditional read | 9.4-10.2 | 46-56 | 4,010 | 1.8-2.7 / 4.4-7.9 | 12-13 / 18-23 |
| Rounds 19.5 ms apart instead of 9.75 | 8.1-8.4 | 51-55 | 2,090 | 1.6-1.8 / 4.6-5.2 | 17-18 / 27-28 |
| No head message to a peer that has the head | 8.5-8.9 | 42-55 | 2,080 | 1.6-2.5 / 4.9-6.0 | 18-19 / 28-29 |
| **Search batches at least 2 ms apart** (second series, against 8.3-9.1) | 5.0-5.1 | 23 | 2,060 | 3.3-3.4 / 6.1-6.4 | 19-20 / 30-31 |
| not kept: 4 ms | 4.4-4.8 | 16-17 | 2,060 | 4.5-4.9 / 8.2-8.6 | 21-22 / 33 |
| not kept: 8 ms | 3.7-4.4 | 12-13 | 2,050 | 7.6-7.7 / 12-13 | 25-26 / 39 |

| 8 gateways, no searches | Cores | Calls a second, thousands | Head messages a second | Update p50 / p99, ms |
|---|--:|--:|--:|--:|
| Before | 10.7-11.1 | 69-71 | 4,600 | 14-15 / 20-27 |
| Shared barriers | 7.5-10.7 | 30-31 | 3,600 | 30-33 / 44-53 |
| No second barrier for a conditional read | 7.5-7.8 | 29-30 | 3,800 | 20 / 33-34 |
| Rounds 19.5 ms apart | 5.7-8.1 | 25 | 2,700 | 25-27 / 41-43 |
| No head message to a peer that has the head | 5.6-7.9 | 25 | 1,650 | 26-27 / 41-42 |
| not kept: rounds 29 ms apart | 4.9-5.7 | 24 | 1,060 | 29 / 49-50 |
| not kept: barriers 15 ms apart instead of 8.75 | 5.1-6.6 | 17-18 | 1,420 | 32-33 / 51-52 |

So updates pay: without searches whose barriers they can join, they take about twice as long on this network. Skipping head messages shows
in their count, not in CPU time. Write counts now travel in ordinary rounds, four fewer a second, which was not measured alone.
The spacing of batches was measured as a sleep after every batch; the product does not sleep after a full one, and it changes nothing
where a batch takes over 2 ms anyway.

With 8 gateway threads instead of 2, `sealdex local` served 51,200 to 52,000 `day` searches a second instead of 29,700 to 34,900, for a quarter more CPU time each.

## Commit-only calls, the writer's barrier and the second round stay

Suppressing commit-only calls halved Raft's calls, to 1,930 a second. But a majority then applies a command only with the next round:
the median search took 18 ms instead of 2, and the median update 60 instead of 18.

Acknowledgments with a MAC, relayed by the leader, would avoid that wait for writers. They were rejected on paper. A follower could vouch only for
what it has *stored*. It could then not tell a reader whether a stored entry was acknowledged, so readers would have either
to believe a leader that withholds it, or to wait for every round in flight. The second barrier round is now about 700 of 23,000 calls.

## Reads without a leader

No gateway applies a command before a majority has. So a majority that has nothing beyond the reader's replica proves its freshness. Using that rule
always would remove the second round, but one lying follower and one that lags could then outvote an honest leader. It applies only after the leader's silence.

| The leader of 40 | Search p99 in the worst second, without / with, ms | Update p99, ms |
|---|--:|--:|
| is paused | 99-119 / 28-33 | 150-205 |
| is killed | 29-37 / 12-15 | 58-77 |

## Lost segments

The leader marks silent servers down after 2 s instead of 10 when a segment has no other replica. Large rebuilds have permits of their own, and a gateway
starts one a second, so that idle gateways take the others. After 17 adjacent servers were killed, with two already dead, searches waited 2.0 to 2.2 s and none failed.
Those segments were tiny, so the scheduling of large rebuilds is unmeasured. By calculation, uploading one full segment takes 26 s at 100 MB/s.

## Failures

- The first measurement ran on a machine at a load average of 100 to 280, and collapsed. It did show up to 51,000 witness calls a second: each timeout of each
  barrier probed again the servers whose probes were still in flight. Those are no longer repeated, and slow barriers delay new ones by up to 25 ms.
- A fault campaign left a gateway that had been cut off for 17 s without service for minutes. The likely cause is that each barrier requested the whole backlog:
  in a test, 20 barriers downloaded it 17 times. A sync is now limited to 512 KiB, and one task downloads anything larger.
- Hedges are limited to a tenth of the answered calls. On loopback limited to 100 Mbit/s, with small replies, that gave 9,450 to 9,550 searches a second
  against 9,360 to 9,460: no gain beyond the noise. The run did not reproduce the collapse with large replies. The budget stays as a bound.
  Without the barriers' backoff, the same run gave 9,010 to 9,300.
