# Overload, and one fair queue for each class

**Problem.** The limits of `journal/decisions/resources/fairness.md` were for each user, so 60 users together had none. Extraction and the large
searches had one FIFO each. With `half_close`, hyper did not report that a client had gone.

**Method.** `experiments/overload/measure.py BINARY SCENARIO`: 3 servers and a gateway on 2 cores of a machine with a load
of 15 to 100, so only large differences count. Development builds and one run each, unless stated. Every request has a new
connection, which the client closes after 2 s.

## Three times capacity

60 users send multi-searches of 200. The peak is a closed loop just before, with a median of 60 ms (36 in a release build).

| Design | Goodput, of peak | Light user's 15 | 300 updates |
|---|--:|---|---|
| Before | 1%, 8% | 1 answered | 3 and 8 answered |
| Only dropping abandoned reads | 9% | 1 | 7 |
| One limit, steps of 1, at least 16 | 87 to 99% | 14 or 15, median 410 to 500 ms | all, median 80 ms |
| Steps of 1/4, at least 8, without dropping | 87% | all, 156 ms | all, 34 ms |
| **The same with dropping** | 84 to 86% | all, 144 to 176 ms | all, 32 to 37 ms |
| **That as a release build** | 91%, 81%, 87% | all, 93 to 120 ms | all, 20 ms |

The goal of 90% is met in one run of three. The same two cores also accept, log and refuse the other two thirds; I did not
measure that cost apart. Nothing here ran on separate machines.

- **I expected disconnects to be the cause.** They were not: a FIFO serves each request just before its client gives up.
  Dropping matters for long searches. After 16 abandoned ones, their user's next search got 429 without it, and took 1.0 s with it.
- A close and a half-close look the same, and a half-closed client is owed its reply. A grace period would cut its slow
  searches. Sending the `H` of `HTTP/1.1` early draws a reset from a closed socket only.
- **With steps of 1, a falling limit admitted nobody,** because each completion took away more than it freed. The light
  user got 429 in up to 32 of 75 phrase searches.
- A fixed latency target would pin a distant gateway at the minimum, so the target is twice the median at low concurrency.
- Round robin would not favor a light user among thousands who each have one request waiting. The order is by decayed usage.
- `firm` in a closed loop of 512: 12,168 and 14,210 searches per CPU-second before, 12,558 and 13,894 after.

## The other queues

| Scenario | Before | After |
|---|---|---|
| A small phrase search beside 64 large ones, both checked in records | 63 of 75 got 429 | all answered, median 69 ms |
| An excerpt beside 32 scans | 28.5 s | 7 ms |
| A small upload beside them | 28.5 s | 26 ms |
| 32 ZIP files of 31 MB of text, 8 cores, 8 GiB | 14 got 429 after parsing | all stored, in 16 s |
| The excerpt of a mailbox of 57 MB | 7.0 s | 0.44 s |
| Its text | 8.7 s | 0.86 s |

A queue for phrases alone made it worse (75 of 75): a lone user had no bound on large searches, and held all 32 permits when
the second arrived. The excerpt did not parse the file, as reported, but tokenized all of its indexed text. It now ranks
windows of that text by the query's words.

## Memory

The shares of the budget added up to more than all of it, and omitted parsers and OCR. `MemoryShare` now lists them. The
charges for a parser (32 MiB and 4 times its file) and for tesseract (128 MiB) are estimates that I did not calibrate, and
are not enforced: a hostile file can still take 4 GiB. The text of an archive is charged only once it is extracted. If it
does not fit, it waits on disk, because uploads that waited while holding memory would deadlock.

## At full size

One gateway, 50,000,000 documents, `day` from 600 or 1,000 users; single steps of 10 or 12 s on contended hosts.

An earlier run at three times capacity had a median of 8 s. The requests waited in the generator: each refusal held one of its connections
for half a second, so even 12,000 connections were too few. Any client with a bounded pool would suffer alike.

| | Refused at 4,000 a second | Peak goodput | At 18,000 to 20,000: goodput | Median of the answered, after the first 4 s |
|---|--:|--:|--:|--:|
| Refusal after 500 ms (126 segments) | | 4,989 | 4,431; 4,840 | 2.2 to 2.6 s |
| The heaviest users' waiters are refused at once | 10% | 5,161 | 4,430; 4,754 | 0.23 to 0.28 s |
| **And a target of 100 ms instead of 50** | none, nor at 5,500 | 6,190 | 5,696; 5,394 | 0.24 to 0.49 s |

- The target of 50 ms refused searches while a third of the cores were idle. Jitter raised the median to it, and a lower limit makes batches smaller, not faster.
- Raising it exposed a fault in the estimate of the unloaded latency: the limit left the range in which it is sampled as soon as the estimate reached half of the truth.
- Shedding follows usage alone. In the order of service, a light user with one running request would be refused first.
- My first light user was refused half of the time. At 10 searches a second it was above the fair share of 4.7. At 3 a second it was never refused.
- No update failed, but their median rose from 75 to about 200 ms. By inference they wait for the runtime's threads, which admission does not see. That is not fixed.
- On other machines, whose peak was 7,289, an offer of 24,000 a second left 5,503, or 75%. I did not profile it; the 18,000 refusals a second are the likely cost.

## Partitioned gateways

On 8 partitioned gateways at 6,000 searches and 2,000 updates a second, the death of one owner refused 4,900 searches in 5 s. Meanwhile the request threads of three survivors used *less* CPU than before,
and their machines had 3 to 7 idle cores. The median was already 60 to 90 ms against the target of 100, and a failover raised it above that. So the limit fell, although fewer requests do not shorten a wait for another gateway.

| Option | Verdict |
|---|---|
| A high floor while the gateway's own threads are idle | Not built. Saturated owners or servers leave a coordinator idle too, and then nothing would bound the latency |
| Lower the limit more slowly | Not built. 1,000 requests a second of 300 ms need the limit to rise, from about 160 |
| **A target of 500 ms while the gateway is partitioned** | Chosen. The limit still follows latency, and other gateways are unchanged |

In a simulation of the admission queue with 100 users, 1,000 reads a second and a latency that goes from 80 to 300 ms for 6 s, the target of 100 ms refused 3,100, and that of 500 ms none.
The price, by calculation: in a real overload, a partitioned gateway's median is up to 500 ms instead of 100, also for light users. I measured neither that nor the gain on real processes.

## Waiting or load

That flag missed every other cause of waiting, and gave a saturated partitioned gateway the wrong target. So a slow request was made to measure how long a runnable task waits for one of its threads.
If that is a twentieth of the latency, the target is 100 ms, and otherwise 500 ms. This also replaced the estimate of the unloaded latency. The price, by calculation: while only the servers are saturated, the median is up to 500 ms.
It passed both cases in a simulation, and **was reverted** after it [refused searches on separate machines](../search/slow-owners.md#admission). No gain on real processes was ever measured.
