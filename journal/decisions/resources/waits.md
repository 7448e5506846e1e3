# Reporting waits

**Problem.** Several stalls of the runs at scale were never explained. `status` showed only indexer tasks that were idle for 15 s, and no metric showed a server's disk.

| Option | Verdict |
|---|---|
| `tracing` spans with a subscriber that times them | Not built. A span costs an allocation and a registry entry even when no wait is long, and its fields could carry a keyword |
| The current stage of each request, in a table | Not built. It misses servers, background tasks and the batch that does a search's work |
| **A guard around each wait, with a reason from one enum** | Chosen. It takes two clock reads and up to four short locks. The same guard feeds the status, the metrics and the slow-search log |

The reasons are an enum and not text, because a server is untrusted and the log must hold no keyword. A wait that nobody guarded still shows for a search, as `other`.
It does not show for an update or a task. A paused process makes every running wait long, so the pause has a reason of its own.

A batch has its own timeline, which is added to that of each of its searches when it ends. So a search that times out in its batch logs only `batch`.

**Servers' metrics** come through the gateways. A port on each server would need its own authentication, and would tell a scraper what an untrusted machine claims either way.
The price is that nothing reports a server while no gateway reaches it.

The alert rules and the dashboard's queries were parsed with `promtool`, and a test checks that each metric in them exists. The dashboard was not opened in Grafana.
