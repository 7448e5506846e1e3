# The evidence on which a restarted server resumes

## Problem

With [heads as evidence](old-disks.md), a restarted server that lacked a leader and one peer waited 2 s after the first gateway's
report, and then voted. A model tester revived a deleted document in 4 of 4 runs with one old disk and two partitions: the gateway
that had acknowledged the deletion could not report in time. We had called this unfixable, but the argument rested on our own promise
that any majority restarts with any gateway. That promise is withdrawn.

## Options

| Option | Result |
|---|---|
| Wait for all servers | One dead server stops every restart of a second one. |
| Store each head on a majority of the gateways | Of two gateways, one dead one stops updates. Every update waits for a second fsync. |
| **A gateway stores only its own head, and a recovery asks all gateways** | Updates need no other gateway. A dead gateway matters only together with a dead server and a restart. |
| A Rust client registers like a gateway | It has no file, so each one that exits would block recoveries. |
| **A client without a head waits for all servers or for one gateway's head** | It fails only while a server and all gateways are down. In that case nobody can be told, so no design can acknowledge. |
| Read the list of gateways from the logs, as they are | An old disk forgets a gateway with the updates that it acknowledged. This had been written and removed once. |
| **Register in two commands, and make the first safe like an update** | A stale list then names a gateway whose head is beyond the stale log. The URL marks the second step, so the state needs no new field. |
| Discard barriers in flight when a server restarts | A slow download would start again. One extra command after each new challenge is enough, and leaves barriers unchanged. |
| The admin's command deletes heads on each process | A gateway that is down, or still running, brings its head back. A generation in each head needs no coordination. |

## What it costs

Seconds from the start of the processes to the first acknowledged put, with 3 servers and 2 gateways on one overloaded machine.
The two releases alternated, three runs each. The new one was a development build.

| Restart | Before | Now |
|---|--:|--:|
| Everything | 1.3 to 1.6 | 1.4 to 1.6 |
| Everything but one gateway | 1.4 to 1.6 | 1.4 to 1.6 |
| Everything but one server | 2.8 to 2.9 | 1.4 to 1.7 |
| One server while another is down | 2.4 to 2.8 | 1.4 to 1.5 |
| Everything but one server and one gateway | 2.6 to 2.7 | waits; 5.4 to 5.6 from `node accept-loss` |

The command first waits 5 s for a barrier, to learn whether its own head is lost. A cluster without gateways, and a new one,
now need all servers when they have no leader.

A Rust client's put took a median of 3.9 ms without a gateway, 3.6 ms beside one, and 110 ms beside one while a server was down,
because it then waits for the gateway's next poll of the log. Those are 100 puts each, in one run of an in-process cluster.

## Wrong guesses

- **That the heads alone let a server give up the longest log.** The model checker found this in six events. A server that had heard
  all peers kept its term, dropped the requirement when the holder of the longest log failed, and followed an earlier leader. The
  holder's later term then overwrote an acknowledged update. The previous release had the same rule. The server now skips terms first.
- **That a server without a log is absent.** After a power loss with one old disk and emptied gateways, the other two then waited
  forever, which an existing scenario showed. A server that admits its loss is the minority, so the others are intact.
- **That the first message of a leader ends the requirement.** By reading: the leader may fail before it has sent the entries.
- **That a gateway can report whom the servers wait for.** After a power loss it never started listening. It now answers the status and the command, after 5 s.
- **That any valid slot of `head` makes a witness.** A model tester revived a deleted document beside one old server disk in two ways: with a
  flipped byte in the newer slot, and with a copy of another gateway's directory. A witness now needs both slots, and its own key in the newer one.

The first model had separate events for reports and for each restart. It reached 1.5 million states in five events, and took over a minute. With
reports inside the decision, the test covers all sequences of six events: 508,035 states and their successors. It finds each of six planted defects.
It has three servers and no change of membership, revocation or write count.

## Two leads of a model review

- `log/applied` refused only entries of a later term. A leader with an uncommitted entry of an earlier term at the same index passed, and
  openraft appended after it. A test showed that. The check now compares the IDs.
- A relayed append does renew openraft's lease, against a comment. Only new commits are relayed, so a vote is late by one lease, 200 ms, at most. Only the comment changed.

## A race at the start

`founder_abandons_the_second_log_that_it_began_while_the_others_were_down` timed out in 4 of 8 runs on a loaded machine. The first guess was
that a client had reported the head of the second log. The files showed instead that one server had become active at once, without its listening period.
`Raft::new` returns before the core publishes its metrics, so that server's first verification had an empty configuration. It took the founder's
for the newest, and required the founder's forked log of every candidate. `Replica::start` now waits for the core, whose start does no I/O.

## What remains

A gateway whose disk is old at the same time as a server's looks like one that restarted. Garbage collection waits until its state is safe,
but [lying servers](../../bugs/open/head-deposit-lags.md) can still show a gateway an old state. Asking every gateway first would let one dead gateway stop purges.
