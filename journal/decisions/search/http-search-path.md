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
hand-written HTTP parser or a route for many searches in one request could remove much more. The next section
builds a loop over `httparse`.

There is no middleware stack. One table (`endpoint.rs`) gives each route its scope and concurrency class, and one
function applies them, so a new route cannot forget authentication. Updates run in a spawned task, because hyper
drops a handler when its client disconnects. Searches do not need that, and skip the spawn.

## A search loop in front of hyper

**Problem.** In a real cluster the gateway spent 47 µs on a `firm` search, and the whole cluster may spend about 27.
Its profile was still flat, but the top entries were trivial functions that first touch some memory: the allocator
9%, `memmove` 4%, a cancellation token's lock 1%. We read that as cache misses, without counters to confirm it.
So the aim became to touch less memory, not to run fewer instructions.

**Design.** A loop parses each head with `httparse`. It answers a small keep-alive search from two reused buffers,
with no header map, body channel or boxed future, and through the same admission, authentication, metrics and audit
steps. Another small request, an error or a streamed reply goes to a hyper connection that sees only that request. Anything
with other framing gives hyper the connection for good, so the loop never interprets an ambiguous request.

**Method.** `firm` with 256 concurrent searches, 1,000,000 documents, 5 servers, all on 8 cores; no LTO. Gateways
alternated on one cluster for 2 s each. Other jobs moved the servers' unchanged cost between 17 and 40 µs, so compare
figures in the same position within a series.

| Series | Gateway | Gateway µs a search |
|---|---|---|
| 1 | hyper, 2 threads | 52.3; 47.1; 50.8; 51.8 |
| | **search loop, 2 threads (chosen)** | 41.4; 40.5; 42.2; 44.4 |
| | hyper, 1 thread | 51.8; 50.0; 37.7; 39.5 |
| | search loop, 1 thread | 39.0; 32.3; 37.8; 30.1 |
| 2 | search loop, 2 threads | 51.4; 45.7; 38.0; 36.7 |
| | one thread for HTTP and one for the client library | 50.5; 42.2; 41.6; 46.6 |
| | 2 threads, and a last-in first-out cache of blocks up to 2 KiB in front of mimalloc | 51.1; 42.4; 35.7; 33.6 |
| 3 | 2 threads, after the client library's batches got flat buffers | 28.6; 25.6; 23.6; 27.6; 29.0 |
| | 1 thread | 26.6; 23.2; 24.0; 22.6; 23.8 |

- The loop saves about 8 µs. What remains of the HTTP side in user space is about 3.5 µs by the profile.
- The block cache gains about 6% of the gateway, too little for an unsafe allocator of our own.
- One thread makes smaller batches, which cost the servers 2 µs more. The cluster gains 6% (medians of 26,300 and
  24,800 searches per CPU-second) and loses a third of its peak rate, so `local` keeps two threads.

**The floor.** 43% of the gateway's time is now in the kernel. `experiments/http-floor/server.c` only reads and writes,
in batches, for 256 connections of `wrk`. Nine alternating runs:

| Floor | µs a request, median (range) |
|---|---|
| epoll | 9.4 (7.8-9.9) |
| io_uring, one submission for a whole batch | 9.3 (8.8-14.3) |
| epoll, with Reno instead of BBR | 9.7 (7.5-11.2) |

We had expected io_uring to win, but entering the kernel is not the cost. On loopback a send also runs the client's
TCP input and wakes it, which was half of the gateway's time in `writev`.

## Back to hyper alone

**Problem.** At 50,000,000 documents a search costs the cluster about 500 µs, not the 50 that the loop was built for.
The two paths had also begun to differ: a client that closed its sending side got its response from the loop, but
not from hyper, and a complete `PUT` with `Connection: close`, followed by a close, applied 2 times in 20.

**Decision.** hyper serves every request. The three mechanisms below are in `experiments/search-loop/`. Their costs are
the earlier measurements, which were not repeated.

| Removed | What it had gained | Source |
|---|---|---|
| The search loop | 8 µs a search: 1.6% at full scale, and about 16% of the gateway's time at 1,000,000 documents | above |
| The prefetch of a connection's future | 1 µs of user time; the totals, 33.7 and 32.2 µs, were within the noise | `journal/measurements/search-cpu.md` |
| Moving a connection with a large body to another runtime | Nothing that could be separated from the machine's load | `journal/decisions/search/search-path-tuning.md` |

The lost `PUT` was hyper's default: it reads ahead while a handler runs, takes the end of the input for a
disconnect, and drops the handler, sometimes before its first poll. `half_close(true)` stops that read. The price is
that a search whose client has gone still runs, as it did in the loop.

### What the removal cost, and what came back

I had assumed 8 µs. Alternating runs against 0.1.0 on 160,000 documents then put about 16 µs on the HTTP path, which by
then also had admission for each user and the tracking of arrivals. One binary with a switch for each candidate ran as seven
gateways of one cluster: `firm`, 256 concurrent searches, 60,000 documents, six alternating runs of 2 s. The 32 cores had
a load average of about 75 from other jobs. Values are medians (ranges).

| Variant | Gateway µs a search | Of which user |
|---|---|---|
| hyper and axum | 56.9 (52.8-59.1) | 36.6 (34.3-38.9) |
| A head timeout that registers no timer | 54.4 (54.0-57.8) | 36.1 (33.8-38.0) |
| No timeout around a body that has arrived | 54.6 (52.2-57.9) | 36.5 (34.0-37.4) |
| One buffer instead of `writev` | 55.3 (52.1-56.0) | 34.4 (32.7-37.6) |
| **Searches skip axum's router and the request's extensions (kept)** | 50.8 (48.4-52.0) | 31.0 (29.9-32.7) |
| All four | 49.4 (45.4-51.2) | 30.3 (28.6-33.3) |

Only the router exceeds the noise. With a stub client and warm caches it had seemed to cost about 1 µs.
