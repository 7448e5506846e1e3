# Rolling upgrades

**The problem.** The cluster version gated new commands, but nothing raised it, no two versions had run together, and an operator could not tell when the next process could be restarted.

## Who knows that every process is new

| Option | Why not |
|---|---|
| Each process records its version in the log when it starts | A process that went back and is now down would still be listed as new. Servers would write it, and they are not trusted |
| Finalize by itself once all are new | There would be no way back |
| **Ask every member at the time of the request** | Chosen. One that does not answer refuses the request, because it may be old. A lying server can only delay it, or lock itself out |

A process that goes back between the check and the commit is refused like any other old one, and keeps its files.

## Two real binaries

A cargo feature for a next version would have put test code into the product, and a second build of the workspace into CI. A variable that lowers the version would not have shown that an
old binary cannot decode the new state. So `experiments/next-version` has a patch, and CI runs the same scenario with one binary.

Two runs of `sealdex-faults run --scenarios rolling-upgrade --keep-key --rate 200 --clients 12 --gateway-setting indexer.min_segment_pairs=0`, with dev builds on a loaded machine:

| Seed | Replacements | Faults while both releases ran | Operations checked | Violations |
|--:|--:|--:|--:|--:|
| 1 | 28 | 15 | 71,036 | 0 |
| 2 | 28 | 18 | 71,272 | 0 |

During a replacement no request of the main workload failed, except for connections to the gateway that was restarting; the CLI and Python then use another. The clients of matters
are checked for their answers, but not for failures. The gateways were not partitioned, and the two releases had the same segment format.

**What failed first** was the harness. Its relay offered servers only the caller's latest version, so a new process never reached an old one. It also counted a retry's error against the wrong gateway,
and counted the attempts that the clients abandon on purpose. In the product, an old gateway did not log why the servers refused it, and an old server did not say which release to start.

A stopping leader does not hand over. The election took too little time to fail a request, and the tests that stop servers in process would no longer see an election.
