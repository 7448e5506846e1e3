# An index is served by whoever has loaded it

## Problem

The [table of owners](index-ownership.md) says who should hold a run. Gateways took an owner or a target that answered a probe for one that held it, and a model tester broke that in four ways:
[a survivor dropped its indexes](../../bugs/fixed/resources/gateway-drops-index-that-nobody-serves.md), [searches waited for a loading owner](../../bugs/fixed/resources/slow-owner-stalls-other-gateways.md),
[`/health` passed](../../bugs/fixed/resources/health-passes-without-an-index.md), and [no majority formed](../../bugs/fixed/resources/gateways-without-servers-block-the-vote.md).

## Design

From cluster version 11, the answer to a probe lists the segments that the gateway has loaded, and the latency of its last barrier.

| Decision | Rule | Place |
|---|---|---|
| Giving up a slot | Only while an available owner reports all its segments | `ownership/planner.rs` |
| Whom to ask | Owners that have the segment, other holders, slow holders, loading owners, unavailable owners | `ownership/routing.rs` |
| Failover and hedging | One function for searches and for questions about samples, labels, versions and marks | `search/scatter/parts.rs` |
| Answering | An owner waits 200 ms for a load, and then refuses | `snapshot/serving.rs` |
| `/health`, the status | A run counts as served if it is loaded here, or reported by an available gateway | `ownership/readiness.rs` |

An outage is a sum over rounds of probes, not a start time. So a round in which both sides lack the servers adds nothing, a pause of the prober adds at most 3 s, and the logic needs no clock.

## Options

These were reasoned, and not built, unless a figure is given.

| Option | Why not |
|---|---|
| Report slots instead of segments | An owner that returns with the runs from before a compaction reports its slots as loaded |
| Drop a slot once any gateway serves it | Two survivors would each rely on the other. An owner has recorded itself after its load, so those reliances follow the table's versions and form no cycle |
| Take over every slot that nobody has served for 20 s | After both owners are lost, all survivors would load what the new targets are loading. It takes 60 s while an owner or a target answers. Without that rule, seed 28 of the simulation never searches again |
| Let a gateway join when no member answers | One that is merely cut off would join, be evicted and join again. A replacement of all gateways holds everything until the lost ones are revoked |
| Refuse every search at once while a run is unserved | A late probe would fail searches that succeed. After 5 s, two searches at a time are still tried |
| A limit on the replicas that gateways request of a server | With a majority they spread over half of the servers |

## What the simulation found

`ownership/simulation.rs` runs the planner under kills, restarts, joins, revocations, merges, stalled loads, lost servers and one-way cuts. It requires that no slot is dropped without a holder,
that every healthy gateway searches while the faults last, that the table stops changing, and that the shares are exact afterwards.

- **Wrong guess:** I expected it to be enough that a minority does not readmit a gateway whose eviction it has seen. Seed 469 had a member that could not reach that gateway, and readmitted it on the votes of two others in every second step. With that fixed, 8,000 seeds passed. CI runs 100.
- Of 11 planted errors, it found 10. The last, which omits revoked members from the probes, is in code that it replaces by a model.

## Measurements

Development builds on one machine with a load average of 50 to 130, once each. The earlier figures are the tester's on `c8abd800`, except in the last row.

| Fault | Before | After |
|---|---|---|
| Three of five gateways lose the servers: the first answer of a healthy one | 24 s | 13 s |
| One of six is cut off from the others: its first answer | Over 40 s with six million texts | 20 s with 12,000; `/health` fails until then |
| One of three has 8 Mbit/s in a compaction: the longest phrase search of the others | 35 to over 60 s | 0.32 s |
| One of four is paused for 400 of each 420 ms: walled puts and phrase searches of the others over 200 ms, after 6 s | 55 of 205; 6 of 401 | 1 of 344; 0 of 435 |

The last row includes the hedging of large tasks and the choice of owners by latency, which landed at the same time. At size a takeover also needs the time to load, now with 8 loads at once instead of 2. That was not measured.

A soak of 14 partial faults on 5 gateways compared 12,499 pages. With one faulty gateway, no search of another failed. It found that [a delayed delete applies after its retry was refused](../../bugs/open/late-attempt-applies-after-refused-retry.md).
`sealdex-faults run --partitioned --gateways 5 --servers 7 --faults 45 --seed 6104 --rate 200 --clients 6 --gateway-setting indexer.resident_keyword_count=2` had 53 faults, 4 rotations, 132,808 operations and no violation.

## Costs

- A probe's answer has 16 bytes for each loaded segment. Before `finalize` it has none, so an owner that answers still counts as serving.
- `/health` fails on every gateway that lacks a run whose two owners are lost, and while all gateways load a large import. A load balancer then withholds gets and updates too.
  A segment without replicas, or one that an upgrade must rewrite, does not fail it.
- When both owners load a run for over 5 s, a search gets 503. It used to wait.
- A slow gateway may begin its transition before it has loaded the new indexes, because a publication waits for it only as long again as for the others, and at least 2 s.
- A gateway that was late twice in a row gets no parts for 10 s, so the other owners get its load.
