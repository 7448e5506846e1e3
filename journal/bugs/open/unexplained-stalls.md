# Stalls whose cause is not established

Found by a model review and a model tester. **Two are still unexplained:** the emptied server and the rotation.

Each was seen once. The trials below used a debug build of real processes, on 32 cores with a load average of 170 to 330 from other programs.

| How it showed | Cause | Trials |
|---|---|---|
| Puts took up to 88 s under overload with faults, while deletes were quick | The machine: see below | Reproduced up to 31 s |
| A gateway that was cut off for 17 s during a server's removal served no update for three minutes | Probably the one that was fixed in `log/sync.rs` | 8 of 8 passed, and then 8 with TCP relays that hold back both directions: the first put succeeded within 0.3 s |
| A purge timed out after 30 s | Probably the postponed purge that `log/truncation.rs` now resumes | None in 5,800 runs. 30 compactions while a follower and then the leader were paused took at most 7.8 s |
| An emptied server of nine took 56 s to rejoin | Unknown | None in 600 rounds. 15 more under puts took at most 1.6 s |
| Searches stalled for up to 1.9 s in a rotation of 50,000,000 documents | Unknown (`journal/decisions/log/key-rotation.md`). Perhaps that of [the compaction](../fixed/storage/compaction-stalls-requests.md) | Not repeated: it needs 40 machines |

**The slow puts.** The tester's script, with its faults, gave puts of 24 s, uploads of 31 s and deletes of 0.3 s. A wrong guess was the write of an object, whose timeouts grow with
the time that a paused server has taken: the delays remained without any fault. Only the texts of 4.9 MB were slow. Their analysis takes CPU time, and uploads and imports run at nice 10. Two clusters then ran
side by side for 90 s, one under `SCHED_BATCH`, with which the product keeps nice 0:

| Slowest, in seconds | Nice 10 | Nice 0 |
|---|--:|--:|
| Upload of 4.9 MB | 21.8 | 6.4 |
| Import of 4.9 MB | 21.5 | 6.7 |
| JSON put of 4.9 MB | 11.6 | 7.0 |
| Update of under 100 KB | 3.6 | 2.9 |
| Wait of the bulk threads for a core, for each second that they ran (`schedstat`) | 22 | 7 |

So those requests wait for a core that other programs hold, and nothing in the gateway is stuck. The 88 s were also measured on a busy machine, but left no logs, so this cause is inferred for them.
The priority stays, because it protects searches. `docs/operations/deployment.md` names its effect.

**Test.** None: neither can be reproduced.
