# Several searches in one request

## Problem

One HTTP exchange costs the gateway about as much as a whole plaintext search, and [no design of threads or
sockets removed that](../resources/request-threads.md). Callers that count documents by year, or run a list of search terms, also waited one round trip for each search.

## Options

`firm` on 1,000,000 documents with 256 searches in flight, by [alternating turns](../resources/request-threads.md#method) on one busy EPYC virtual machine: 50 rounds.
The first three rows have LTO.

| Variant | Cluster CPU, µs a search | Relative |
|---|--:|--:|
| One search a request, before | 40.1 | 1 |
| with profile-guided optimization of the gateway | 38.3 | 0.93 |
| of all processes | 37.1 | 0.91 |
| One search a request, after | 40.8 | 1.01 |
| 32 a request, always encoded on the runtime of large searches | 28.5 | 0.70 |
| **32 a request, small replies encoded inline** | 25.2 | 0.62 |
| 8 a request | 27.9 | 0.68 |
| 128 a request | 23.3 | 0.58 |

Profile-guided optimization was trained on the measured mix, so 9% is its best case. It is not used: the profile has 30 MB, fits one
compiler version and one commit, and would not reach the target either.

**Wrong guess.** I expected 0.4 without HTTP. But with 32 searches a request, the operating system still had a third of the samples, two thirds of them in
waking and switching threads. Each wake-up of an idle virtual CPU is an exit to the host.

## Design

- A request's cheap searches enter the queue as one group, so a caller with 256 cannot fill the queue and have single searches refused.
- The first version treated a group like one search with the summed cost. Groups of 256 then ran on the runtime of large searches,
  which spawns a task for each segment, and were no cheaper than groups of 16. Now each search is classified by itself.
- Expensive searches run one after another. Started together, one request could hold all 32 permits while its client reads the first result.
- Later searches may start minutes after the request, if the client reads slowly. So the API key is checked again for each result.
- A model review noted that servers saw the caller's order, which is often alphabetical. Each group is now shuffled.
- The reply is one JSON object and not JSON Lines, because a reply that is cut off must not be valid.
- A test with 1,000-byte IDs failed with 503 in 2 of 107 runs on overloaded machines. The cost estimate ignored the length of IDs, so one
  batch had a reply of 40 MB. With 40 copies of the test on one core for 100 s, 23 failed before the estimate counted it, and none after.
