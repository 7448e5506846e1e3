# Replacing the leader quickly

## Problem

Every search needs the leader for its read barrier, and search p99 must stay under 500 ms when the
leader fails. The same timeouts must not cause elections on a loaded two-core machine.

## Options

An openraft follower waits for the leader's lease (the maximum election timeout) plus a random
timeout. A failover near 300 ms needs a range of 100 to 150 ms, so 39 followers time out within
50 ms of each other. The alternative turns that timer off and starts campaigns from a timer of our
own: 250 ms, plus 25 ms for each voter between the last leader and this one.

Time from stopping the leader to a successful read barrier; 14 failovers a row, in two runs. The
setup is that of [group-commit.md](group-commit.md). The measuring client polls the servers one by
one, which adds time as the cluster grows.

| Voters | Timer | Medians, ms | Worst, ms | Terms used |
|---|---|---|---|---|
| 5 | random | 270; 260 | 283 | 14 |
| 5 | **ordered** | 264; 227 | 275 | 14 |
| 40 | random | 280; 330 | 615 | 16 |
| 40 | **ordered** | 280; 341 | 356 | 14 |

The guess was that random timeouts would split most votes with 40 voters. They did not: the medians
are equal, and only two extra terms were needed. The ordered timer stays for its worst case. It
used exactly one term in each of the 56 failovers measured with 40 voters, in all configurations,
and the slowest took 396 ms. It also allows a lease of 200 ms instead of 150. With 100 voters in
the release profile a failover took 376 to 500 ms; that run was already in term 3 before the first
failover, for a reason that was not recorded.

## Stability

A follower postpones its campaign while its own fsync is running, since the leader sends it nothing
until it replies, and after it wakes late from a sleep. Five voters, pinned to two cores together
with four busy loops, carried 800 updates a second without an election; 4 GiB of files were
written and fsynced on the same disk at the start of that run. Commit p99 was 127 ms, and the
failovers afterwards took 204 to 274 ms. The two postponements were not measured separately.

## Leaders that do not crash

Five server processes and a gateway that searches without pause (`tests/cluster/leadership.rs`),
one run. No search failed.

| The leader | Slowest search |
|---|---|
| is paused | 291 ms |
| cannot send to servers | 34 ms |
| cannot receive from servers | 64 ms |
| has its messages to servers delayed by up to 80 ms | 35 ms; it transferred leadership within 0.9 s |

A leader that cannot receive needs no mechanism of its own. It has one heartbeat in flight to each
follower and waits 1 s for the reply, so the followers hear nothing and elect another.

## Detecting a failure before the timeout

The target became a search p99 of 150 ms while the leader fails. A shorter election timeout would need more
heartbeats, and would break clusters whose round trip is near half of it. Instead followers ping the leader when its
connection ends or a gateway reports a stalled barrier. The ping's timeout follows the measured round trips.

The slowest search around each of 10 failures, with one client that searches and one that writes, on `sealdex local`.
The machine was shared, at a load average of 70 to 90 on 32 cores. 0.1.0 is a release build; the other is a dev build
from before the authenticated log. No search failed, and no leader changed between the failures.

| Servers | The leader | 0.1.0: median, worst, ms | With pings: median, worst, ms |
|--:|---|--:|--:|
| 5 | is killed | 282, 299 | 55, 88 |
| 5 | is paused | 314, 330 | 152, 176 |
| 40 | is killed | 316, 538 | 195, 301 |
| 40 | is paused | 380, 446 | 288, 325 |

The 40-server rows miss the target, and were not repeated on an idle machine.

## A gateway that returns

At full size, a restarted gateway listened before it had loaded its tables and resident indexes. Clients prefer the gateway
with the fewest requests in flight, so they sent it searches, which waited up to 5.4 s.

| Option | Verdict |
|---|---|
| `/health` fails during the load | Not enough: the command line, the Python client and the load generator choose a gateway without it |
| Searches get 503 during the load | Gets and updates would start sooner. But every client of a lone gateway would have to retry, the web page too, and the load generator fails over only after a failed connection |
| **Listen after the load** | All three clients already move on after a refused connection, as does any load balancer. The cost: a lone gateway's gets and updates also wait for the load |

The wait ends at the first error, because an upgrade or a lost segment must not stop gets, updates and `status`. It also ends after 30 s, twice
the measured start with an empty disk. The effect at full size is not measured.

The first version of the test passed without the fix: a small index loads while the gateway registers its admin key. The test now delays the reads of segments.
