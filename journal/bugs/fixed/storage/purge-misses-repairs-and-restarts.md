# A repair, a killed import or a gateway's restart kept a deleted content too long

Found by a model tester, by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A repair's copy outlasted `compact` | Servers keep a file until its session ends | `compact` waits for the repairs that are open once the objects have left the catalog |
| So did the upload of an import whose gateway was killed | The purge waited for that session, but then judged garbage by the state before the wait | It uses that state only while an import is still running |
| After a restart, an object that only a relabeled record in the tail kept got a new purge deadline | Only a gateway that had seen the merge knew the time of the replaced run | The objects that only the tail references at a gateway's first catalog count as overdue, so the run that seals them is rewritten at once |

Comparing each record with its sealed version would tell a relabeled object from a new upload, but those reads would show the servers which documents were replaced. The lists of objects are public.

**Cost.** `compact` waits for running repairs. After a gateway's start, the runs of at most one seal are rewritten early.

**Tests.** `crates/sealdex-client/src/tests/purge_delays.rs`.
