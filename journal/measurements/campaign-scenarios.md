# Do the campaigns find the bugs of old disks?

Model testers found a [second log after a growth](../bugs/fixed/log/second-log-after-growth.md), and three ways to lose the evidence of a longer log, while
thousands of random faults had found none of them. Each needs every other kind of evidence to be absent: write counts in the peers' logs,
the gateways' own heads, and deposited heads. So each got a [scenario](../../docs/internals/testing.md#fault-campaigns) that leaves only one.

## With the fixes removed

One build had each fix behind an environment variable. The harness cannot drive the third release itself, because its relays speak only the current protocol.
Each run was `sealdex-faults run --scenarios NAME --seed 1 --rate 300 --clients 8 --groups 16 --matters 0 --keep-key` with 5 servers, on a machine at a load of over 100.

| Removed | Scenario | Result | With the fix |
|---|---|---|---|
| Learning of later members, in servers and gateways | `old-founder` | never healthy again | no violation |
| The same | `missed-growth` | the majority elected no leader | no violation |
| [The longest log is required until a leader is heard](../bugs/fixed/log/election-ignores-longest-log.md) | `lost-last-write` | missing and resurrected documents | no violation |
| [Received heads are kept](../bugs/fixed/log/received-head-is-forgotten.md) | `received-head` | `log_diverged`, and a gateway that never served again | no violation |
| [A read error of `head` fails the start](../bugs/fixed/log/head-file-error-hides-rollback.md) | `unreadable-head` | stale results in every group | no violation |
| A failed write of `head` is repeated | `unwritable-head` | missing and resurrected documents | no violation |
| An object needs spare fragments to be durable | `destroyed-holders` | objects with too few fragments for good | no violation |

A whole default campaign (seed 61) without the first fix also failed, at `old-founder`, after 77 faults.

**`lost-last-write` is a race.** It found its bug in 2 of 5 runs: both with 5 servers, and none of one with 3 and two with 7. The likely cause of the misses is that the leader
logs each server's write count within 250 ms, which reveals the old disk by other means. Killing the leader first, as the last three runs did, did not remove the misses.
A campaign of 500 faults runs the scenario about eight times.

## With the fixes

Default campaigns with `--rate 300 --clients 8` on a release build of `65a75939` injected 516 faults and checked 1,126,745 operations, with no violation:
seeds 61 and 64 with `--faults 80`, and 62 and 63 with 170. That run of seed 61 was its second; the first is below.
With the confirmation of votes, seeds 71 to 74 with `--faults 128` on `31efeb12` injected 557 faults and checked 1,080,825 operations, with no violation.

## Unexplained

In two campaigns that had started together, one of them without a removed fix, one gateway each shut down with status 0 within the same few seconds, before any scenario.
A gateway does that only on SIGTERM, SIGINT or SIGHUP, which the harness never sends, and other test suites shared the machine. The sender is unknown.
**A wrong guess:** a hangup for a stopped process whose shell had ended. A stopped `sleep` survived that.
