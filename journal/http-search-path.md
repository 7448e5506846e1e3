# The HTTP path of a search

**Problem.** The whole cluster should spend about 50 µs of CPU on a search, and HTTP is paid once for each
search, while the messages to servers are shared by a batch. We had to know how much of the budget it takes.

**Method.** The gateway crate was linked with a throw-away client that returns 20 fixed IDs at once, so only HTTP,
authentication, JSON, metrics and the audit log remain. Release build, mimalloc, 2 worker threads, 64 loopback
connections, 256,000 searches of 3 keywords a run, CPU from `/proc`. The floor is a tokio server that reads a
request and writes 613 bytes without parsing. Medians (ranges) of 5 alternating runs on a 32-core EPYC VM that other
jobs kept busy. It has no hardware counters.

| Variant | User µs a search | System µs a search |
|---|---|---|
| Floor: one read and one write (a separate series) | 1.2 (1.1-1.4) | 13.1 (10.9-13.6) |
| axum router | 10.4 (8.6-11.6) | 14.3 (13.6-15.0) |
| Search matched before the router | 9.9 (9.3-10.4) | 14.4 (13.5-14.8) |
| and IDs copied after one test for escapes (chosen) | 9.7 (8.9-10.1) | 14.3 (13.6-14.7) |

`strace` counted one `recvfrom` and one `writev` for each search.

- Skipping the router gained 0.5 µs here and 1.4 µs in another series (11.5 to 10.0). The ranges overlap both
  times. We had expected the router to be the main cost, and it is not. The shortcut stays because it is three lines.
- The escape test matters for large results. Streaming 20,000,000 IDs took 25 ns of user time an ID with
  `serde_json` and 12.5 ns with it (0.78 s and 0.51 s in all). The process stayed under 40 MiB.
- The profile is flat. No user function has 2% of the samples: string escaping had 1.7%, hyper's parser 1.3%, the
  audit record 1.2% and the API key's hash 0.5%, each without callees. So the audit log and metrics have no off switch.

**Result.** HTTP takes about 24 µs on this VM, half of the budget, and 14 µs of that is the floor. Only a
hand-written HTTP parser or a route for many searches in one request could remove much more. Neither was built.

There is no middleware stack. One table (`endpoint.rs`) gives each route its scope and concurrency class, and one
function applies them, so a new route cannot forget authentication. Updates run in a spawned task, because hyper
drops a handler when its client disconnects. Searches do not need that, and skip the spawn.
