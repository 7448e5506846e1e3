# Pipelining a batch by server

## Problem

With 50,000,000 documents on 40 servers and 8 gateways, `peak` at 30,000 searches a second had a p50 of 52 ms
and a p99 of 120 to 130 ms, although the gateways used only a third of their cores.

Timers in a gateway showed where the time went. Even an empty message to a server took 7 ms instead of 2.6.
Each of these machines sends its traffic through one tunnel thread, which was 60 to 70% busy with 35,000 packets
and 210 MB a second. A batch made that worse: it sent all requests of a round in one burst, waited for the
slowest of 13 servers, and decrypted every reply on one core before the next burst.

## Options

Each row is one run of 7 to 9 s at 30,000 a second. The ranges cover four load generators. In the lower half one
generator's machine lost 3.4 of its 8 cores to its host and reported 0.7 to 1.4 s, so it is left out.

| Variant | p50, ms | p99, ms |
|---|---|---|
| Rounds for the whole batch; a batch each 4 ms; 5% of the calls hedged | 50 to 53 | 119 to 131 |
| A batch each 8 ms | 56 to 63 | 122 to 309 |
| A batch each 16 ms | 65 to 69 | 120 to 142 |
| 8 ms, and 4 threads instead of 8 | 50 to 54 | 107 to 144 |
| 8 ms, and CUBIC instead of BBR on the gateways | 47 to 52 | 100 to 121 |
| **One pipeline for each server**, 4 ms, 5% | 28 to 29 | 104 to 105 |
| and 1% hedged | 28 to 30 | 91 to 95 |
| and a batch each 8 ms | 31 to 32 | 83 to 87 |
| and CUBIC (not kept) | 29 to 30 | 80 to 83 |
| or all pipelines of a batch on one task | 37 to 40 | 79 to 86 |

**Wrong guess:** I expected the number of messages to be the limit. A quarter of the batches removed only a quarter
of the packets, because HTTP and large replies make most of them, and the larger bursts cost more than that gained.

In the chosen design, the runs of one server go on to round 2 as soon as that server and the barrier have answered,
and round 2 goes to the same server. Pages and streamed results need every run's candidates, so they still wait for all.

Hedges add load when the gateway's own link is the queue, but they protect the tail at low load. The product hedges 2%,
a value between the two that were measured, and doubles the interval after a batch of 8 or more searches. At 3,000 a second the
pipeline lowered p50 from 17 to 15.5 ms and left p99 within the noise.

Not built: taking half of the barrier's witnesses from round 2, which would save 10 of 37 messages. A gateway behind
a deposed leader could then probe a deleted document before it noticed, and so reveal its slot.

## Larger batches on a saturated gateway

On one machine the dispatcher ran directly after the first search was queued, although more requests were ready. It now
yields while the queue grows. With 256 concurrent searches, in three alternating runs of 3 s on a busy machine:

| Threads | Searches per CPU-second before | After | Server cores before | After |
|--:|---|---|---|---|
| 1 | 17,098; 15,993; 23,019 | 19,844; 23,128; 19,429 | 0.50; 0.43; 0.43 | 0.44; 0.39; 0.38 |
| 2 | 18,010; 20,032; 19,395 | 18,662; 23,873; 19,080 | 0.65; 0.64; 0.63 | 0.55; 0.60; 0.58 |

The servers save about a tenth. The total is within the noise.

## Overlapping sparse batches

On 5 servers a batch waited for the previous one or for 0.5 ms, which tokio's timer rounds up to 1 ms or more. At 3,000 searches
a second most batches have one or two searches, so the wait saved few messages. Now the next batch starts at once after such a batch.

The searches of `peak` without its updates, on four machines of 8 cores: medians of nine alternating runs of 2 s.

| No wait after a batch of at most | While fewer batches run than | p50, ms | p99, ms | CPU, relative |
|--:|--:|---|---|---|
| (before) | | 1.01; 1.01; 1.25; 0.97 | 2.25; 2.65; 2.62; 2.30 | 1 |
| 2 | 3 | 0.70; 0.71; 0.92; 0.83 | 1.74; 1.63; 2.43; 2.37 | 0.99 to 1.08 |
| 7 | 3 | 0.70; 0.71; 0.85; 0.78 | 1.67; 1.59; 2.27; 2.24 | 1.00 to 1.08 |
| **2** | **6** | 0.68; 0.69; 0.85; 0.83 | 1.50; 1.49; 1.80; 2.46 | 1.03 to 1.11 |

The chosen row costs 13 to 17% more CPU at 8,000 a second, where a limit of 7 searches costs 26 to 35%. At 20,000 a second and in a
closed loop it costs at most 3%. The limit on running batches falls with the server count, so clusters of 30 or more behave as before.

Rejected:

- Sending searches of a tenth of the present cost limit to the large lane. It lowered p99 at 20,000 a second on three of the
  four machines, but cost 18 to 25% more CPU there, and gained nothing at 3,000.
- Busy polling for 0.3 ms after each message. In the gateway it cost 11 to 16% more CPU, and in the servers too, 66 to 93%.
  Neither lowered p99 on more than one machine.
