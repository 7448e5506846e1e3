# Transport and thread counts

## Problem

A small search needs a few microseconds of AES, but two rounds of messages to several servers. The cost
of a message therefore decides how many searches a CPU-second buys. The transport must also tell a
request that was certainly not delivered from one that may have been, keep heartbeats from queuing
behind a segment upload, and recover quickly when a partition heals.

## Design

Length-prefixed postcard frames over rustls, with one connection for each server and lane, and one task
at each end of a connection. gRPC over HTTP/2 was the alternative. It was not built or measured: the
messages are Rust enums that need no second schema, and separate TCP connections isolate the lanes
better than streams on one connection can.

## Method

`examples/transport_benchmark.rs` in `sealdex-protocol` sends a body to five server processes on
loopback and waits until all have returned it. The machine was a 32-core AMD EPYC virtual machine
that was compiling at the same time, with a load average of 30 to 85. That makes throughput and
latency unreliable, so the tables mostly give CPU time. Even that moved threefold within half an hour: the
same lone call cost the caller 46 us once and 14 us later. Compare figures only within one table.
Variants ran alternately, and each figure is the median of five runs.

## Where the time goes

`strace` counts one `writev`, one `recvfrom` and 0.8 `epoll_wait` at each end of a lone call. `perf` puts
75% of the time in the kernel, and 49% in three functions: the task switch and two spin lock releases.
AES-GCM is about 1%. The floor is a C program that does the same exchange with blocking sockets and no TLS.

| 512-byte bodies, one thread a process | Caller, us a call | Server, us a call |
|---|---|---|
| Floor, one round at a time | 8.4 | 10.4 |
| Transport, one round at a time | 13.6 | 17.3 |
| Transport, 16 concurrent rounds | 3.9 | 4.1 |

A lone call costs 1.6 times the floor. The only large gain left is to send fewer packets, which is why
frames share a write and gateways batch searches.

## Each mechanism by itself

Two threads a process, with one mechanism removed at a time.

| Variant | Load | Caller, us | Server, us |
|---|---|---|---|
| As built | 512 bytes, 16 concurrent | 4.7 | 4.5 |
| One write for each frame | the same | 11.6 | 11.9 |
| A task spawned for every request | the same | 6.2 | 12.4 |
| Without `TCP_NODELAY` | the same | 4.6 | 4.1 |
| As built | 512 bytes, one at a time | 19.0 | 18.6 |
| A task spawned for every request | the same | 17.5 | 17.5 |
| As built | 64 KiB, one at a time | 75 | 126 |
| No read buffer below rustls | the same | 77 | 135 |

- Sharing writes gains 2.5 times under concurrency.
- Polling the handler inline gains 2.8 times on the server under concurrency, and nothing for a lone
  call. The expected saving was the cost of a spawn. The likelier cause is that inline responses are
  ready together and share a write.
- rustls reads its socket 4 KiB at a time. A 64 KiB buffer below it cut `recvfrom` calls from 3,248 to
  846, but CPU time by only 5%, which is within the noise.
- `TCP_NODELAY` saves no CPU time. It stays so that a request never waits for the acknowledgment of an
  earlier one whose handler is slow. This benchmark does not have that case.
- 4 MiB bodies cost each end about 5 ms of CPU time for 8 MiB moved, or 1.6 GB per CPU-second. Encoding
  and decoding still copy a body once each.

## Rejected: the calling task writes to the socket

Waking five connection tasks makes tokio wake other workers. In
`experiments/transport/direct-write.patch`, a caller locks an almost idle connection and writes itself.
"Queued" is the same build with the direct path disabled.

| | Queued | Direct |
|---|---|---|
| 4 caller threads, one round at a time: caller us a call | 55.8 | 41.2 |
| 4 caller threads, 16 concurrent: caller + server us | 11.0 + 6.9 | 12.9 + 9.0 |
| 1 caller thread, 16 concurrent: caller + server us | 5.1 + 5.9 | 8.8 + 11.8 |
| Whole cluster, `firm` at 3,000 a second: searches per CPU-second | 2,902 | 2,843 |
| Whole cluster, `firm` with 256 concurrent: searches per CPU-second | 10,782 | 9,912 |

It won the case that it was written for, lost shared writes everywhere else, and gained nothing in a
real gateway. A first comparison ran the two clusters one after the other, and the machine's load
hid any difference. The last two rows are from two clusters running at the same time (median of three).

## Worker threads

With 8 threads instead of 1, a lone call costs the caller 22.9 us instead of 13.6, and the server 21.2
instead of 17.3. The next table is from three clusters running at the same time, each with 1,000,000
documents, five servers and one gateway. It gives searches per CPU-second, as the median of three runs of 3 s.

| Threads: server, gateway | 1, 1 | 2, 2 | 4, 8 |
|---|---|---|---|
| `firm` at 3,000 a second | 3,348 | 2,674 | 2,374 |
| `firm`, 256 concurrent (searches a second) | 10,984 (8,517) | 11,332 (15,736) | 10,657 (13,246) |
| `common`, 32 concurrent (searches a second) | 1,144 (789) | 1,057 (955) | 1,003 (1,208) |
| `peak` at 3,000 a second (p50) | 3,680 (120 ms) | 2,841 (45 ms) | 2,788 (40 ms) |

tokio's default of 32 threads in every process gave 8,804 with 256 concurrent searches, against 12,515
for two threads (one run each, in sequence).

One thread is the cheapest at a fixed rate, but it halves the peak rate and queues small searches behind
everything else. `local` uses two threads a process. A process that has its own machine uses up to four
(server) or eight (gateway), for the peak rate of expensive searches. Options override each default.

## Failure detection

These were chosen by reasoning and are covered by tests, not by measurements.

- TCP doubles its retransmission timeout during a partition, so an old connection can stay silent long
  after the network heals. A caller replaces a connection that has an unanswered call and has received
  nothing for 2 s (5 s on the lanes for large transfers).
- The server sends the heartbeats. A ping from the caller would queue behind its own upload.
- Silence is counted in timer ticks, so a process that resumes from a pause does not drop its connections.
- After a failed attempt, calls fail at once for 50 ms, and wait at most 100 ms for the next attempt. A
  paused server accepts TCP connections but never completes a handshake, and would otherwise cost every
  call its whole timeout.
