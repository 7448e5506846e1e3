# A limit on the rate of refusals

**Problem.** At three times capacity with 9,000 connections, a cluster on one core answered almost nothing. Refusing a `firm` search costs about 55 µs, and answering it 65 to 130.
So refusing the excess at once needs more than the whole core. With 512 connections the client's own pool limits the rate.

No cheaper refusal suffices: to keep 90%, it would have to cost a twentieth of a search, which is less than its two system calls. The client must be slowed instead.

**Choice.** Beyond 2,000 refusals a second for each core, a response with status 429 waits, for up to 5 s. It holds only its connection.
[Delaying every refusal](overload.md#at-full-size) had made requests queue in their clients. This limit is above the 12,400 refusals a second of three times capacity in that run, on 8 cores, which I did not repeat.
Beyond the limit a client with a bounded pool does queue, also its requests that would be admitted.

## Measurements

`bench run --mix firm` with one key, on 100,000 documents, with 5 servers and the gateway on one core. The figures are responses for each CPU-second of the cluster, from `/metrics`, over 5 s after 8 s of overload.
The peak is a closed loop of 256 just before. The machine had a load average of 120 to 180, and **the peak alone varied from 7,700 to 15,700**, so a single ratio says little.

| | Goodput, of the peak | Refusals a second | A request for `/metrics`, s |
|---|---|---|---|
| Before | 2%; 3%; 2%; 1% | 16,400 to 20,100 | 1.3 to 4.1 |
| The limit, which a closing connection skips | 82% | 4,800 | 0.2 |
| The same with 8,000 connections | 113% | 2,300 | 0.2 |
| **The limit, and a closing connection waits 0.5 s** | 73%; 124%; 51% | 2,000 to 2,200 | 0.1 to 0.2 |

The three runs together kept 77%, so **the goal of 90% is not shown**. The latency of updates and of a light user's searches was not measured.

The limit on descriptors allowed 10,000 connections, and from 8,750 on each new one closes the oldest. When that ended the delay at once, the client reconnected and closed the next one.

## On a quiet machine

`experiments/overload/measure_goodput.py --cores 2` on a 32-core EPYC, with 9,000 connections and a build without LTO. Each cell is one run, in answers a second.

| Refusals for each core and second | Before admission [told waiting from load](overload.md#waiting-or-load) | After |
|--:|---|---|
| 2,000 | 60% of 23,800 | 51% of 28,200 |
| 1,000 | 63% of 26,000 | 50% of 24,300 |

**The goal of 90% is missed, and the refusals are not the cause:** half as many gained nothing. A profile on a busy machine was flat, with no function above 8%. I suspect cache misses over 9,000 connections, but have not shown it.
The runs of the last row waited 121 and 34 s for the host. Whether the second column is lower by more than the noise is unknown; by calculation 512 running reads take 40 ms, which is below either target.
