# The fixed costs of a search

The targets are 350 µs a search at 3,000 searches and 800 updates a second, and 70 µs in a closed loop. **Both are missed**, with about 700 and 155.

## What each change gains

`94bc5d00` against `da97612c`, whose constants were read from the environment, on an otherwise idle 32-core EPYC virtual machine: 1,000,000 documents, 5 servers, and `day` with 300 users.

```sh
experiments/search-costs/measure_search_costs.py --data-dir DIR --step "--mix day --users 300 --duration 3 --warmup 0.5" OLD NEW
```

The variants alternated three times, in steps of only 1.5 to 3 s. No request failed, and no answer was wrong. The host took 28 to 55 s from the machine's cores in half of the rounds. Steps that it visibly stalled are in parentheses.

| µs a search | Without updates | With updates | Its p50; p99, ms | Closed loop of 256, with updates | Its searches a second |
|---|---|---|---|---|---|
| Before | 642; 659; 649 | 1,155; 1,204; 1,335 | 1.7 to 1.9; 5.1, 46, 4.2 | 193; 145; 171 | 35,900; 44,400; 39,100 |
| Only [batch pacing](../decisions/search/batch-pacing.md) | (1,439); 440; 469 | 878; 819; 889 | 1.9 to 2.1; 4.9, 6.0, 4.0 | (238); 154; 167 | (29,700); 40,800; 40,300 |
| Only [worker scaling](../decisions/resources/worker-scaling.md) | 498; 482; 547 | (2,049); 852; 972 | 1.6, 1.7; (68), 4.2, 3.8 | 142; 139; 169 | 43,100; 44,800; 38,200 |
| **Both** | 379; 333; 388 | (1,133); 683; 720 | 2.1; (9.9), 5.2, 4.6 | (266); 155; 153 | (27,100); 40,300; 42,200 |

Every later row also generates a random ID with one system call instead of 16, of which an update made 32. I did not measure that apart.
The updates now add about 340 µs a search, or 1,300 each, more than half of it in the servers. The closed loop is unchanged within the noise.

The remaining figures are from a machine with a load average of 100 to 190, where one binary's CPU time varies by a third.

## Where the time goes

µs a search without updates, on 300,000 documents in tmpfs: the shares of one profile (`summarize_profile.py`), scaled to that run's total. Before is `981d2855`, so the gain includes the spaced fsyncs of the audit log.

| | Gateway at 3,000 a second: before | after | Servers: before | after | Gateway in a closed loop: before | after |
|---|--:|--:|--:|--:|--:|--:|
| Wakeups, context switches | 152 | 66 | 53 | 44 | 15 | 10 |
| TCP | 70 | 48 | 37 | 24 | 16 | 14 |
| Files, fsync (on tmpfs) | 9 | 5 | 1 | 0 | 2 | 1 |
| Allocation, copies, page faults | 41 | 26 | 12 | 8 | 14 | 13 |
| Other kernel | 23 | 14 | 13 | 11 | 8 | 5 |
| Search, without its messages | 39 | 34 | 8 | 7 | 17 | 18 |
| Log, barriers, other client code | 11 | 9 | 11 | 9 | 2 | 2 |
| TLS, framing | 13 | 8 | 13 | 10 | 1 | 1 |
| HTTP, JSON, access, audit | 34 | 29 | 0 | 0 | 17 | 16 |
| tokio, timers, locks | 60 | 33 | 21 | 16 | 12 | 9 |
| Other user code | 39 | 32 | 11 | 8 | 11 | 11 |
| **Total** | **491** | **301** | **179** | **136** | **114** | **98** |

What remains of the wakeups is mostly one for each message, and that of its receiver. In the closed loop no function has 4% outside the kernel, and the largest ones wait for cold cache lines.
Halving that needs fewer layers between the socket and the search, which I did not try.

## Texts

`archive` on one server with only 40,000 texts, at 3,000 searches and 1,000 updates a second: 670, 690 and 1,833 µs a search for `981d2855`, and 520, 486 and 1,283 with these changes and the audit log's.
The third pair probably included a merge.

## The p99 of texts

With a million texts, 3,000 searches and 1,000 updates a second, the changes above [raised the p99](archive-format-9.md#after-the-work-on-fixed-costs) from 4.5 to about 6.4 ms.
**The cause was worker scaling.** The gateway's request threads need about one core at that load, and the policy kept returning them to a single worker.

**Method.** `6fc01570` with `experiments/search-costs/switches.patch`, on an otherwise idle 32-core EPYC virtual machine, with the new seed 9108. Each run started a fresh copy of one loaded cluster,
waited until it was idle, and ran a step of `measure_search_costs.py`: 9 s for texts, 4 s for labels and 2 s for the closed loop. The variants alternated. No request failed, and no answer in the checked sample (0.3 to 1%, and all for just-updated documents) was wrong.
Runs during which the host took 53 s from the machine's cores are in parentheses. Before has all three changes switched off.

| Texts, one server | µs a search | p50, ms | p99, ms |
|---|---|---|---|
| Before | 574; 586; 574; (771) | 2.4 to 2.5 | 6.4; 6.2; 6.2; (8.2) |
| Only the [precise timer](../decisions/search/batch-pacing.md#a-precise-timer) | 580 | 2.3 | 6.0 |
| Only the [spare worker](../decisions/resources/worker-scaling.md#spare-capacity) | 584 | 2.1 | 4.4 |
| **Both** | 635; 623; 613; (795) | 2.0 | 4.3; 4.4; 4.5; (10.6) |
| Both, and batches 1.4 ms apart | 624 | 2.3 | 4.8 |
| That, and the audit log's fsyncs too | 638; 634; 632 | 2.4 to 2.5 | 6.0; 5.5; 5.6 |

**The p99 meets its target of 5 ms, and the CPU time misses its target of about 550 µs by 13%.** It rose by 8%. Longer waits did not regain that.
The single run with only the spare worker suggests that the timer costs CPU time. An earlier series showed the opposite, so that is open:

| One run each, seed 9107 | Before | No batch wait | No scaling | Timer | Spare worker | Timer and spare worker |
|---|--:|--:|--:|--:|--:|--:|
| µs a search, less the server's bulk threads | 549 | 566 | 601 | 525 | 594 | 540 |
| p50; p99, ms | 2.5; 6.5 | 1.8; 6.5 | 2.2; 5.3 | 2.2; 6.1 | 2.2; 5.1 | 1.8; 4.3 |

That series kept half a worker spare, and did not wait for an idle cluster, so those threads took about 200 µs more. Its repetitions were lost to the host, which made every variant up to half slower.
**Wrong guess:** I expected the batch wait to be half of the regression. Without it only the median improves.

| Labels, 5 servers | µs a search, gateway + servers | Search p99, ms | Update p99, ms |
|---|---|---|---|
| Before | 433 + 321; 418 + 310 | 5.2; 4.9 | 13.1; 12.9 |
| Timer and spare worker | 456 + 311; 451 + 308; 462 + 306 | 3.3; 3.4; 3.2 | 12.0; 11.6; 11.6 |
| **Those and [gathered rounds](../decisions/log/round-pacing.md)** | 474 + 270; 414 + 236; 452 + 261 | 3.6; 3.1; 3.4 | 16.4; 15.6; 16.2 |
| That, with batches and audit fsyncs 1.4 ms apart | 434 + 255; 387 + 232; (598 + 327) | 4.3; 3.4; (5.7) | 17.4; 16.2; (19.1) |

So the rounds save about 50 µs, of which the spare worker spends 30. **The target of 350 µs is still missed by a factor of two.** The last row saves 50 more, but costs texts their p99.

| Labels, closed loops | Before | After |
|---|---|---|
| Searches a second of 256 callers, with updates | 45,300; 40,800; (21,900) | 45,100; 41,200; (32,400) |
| µs a search | 135; 155; (250) | 134; 151; (192) |
| Update p99 beside them, ms | 14.5; 15.2; (46) | 17.9; 19.6; (22.5) |
| Puts a second of 1, 4 and 16 writers | 303, 563, 1,553; 281, 584, 1,535 | 264, 645, 1,511; 304, 651, 1,654 |

**What remains** for texts, in µs a search: 420 in the gateway's request and blocking threads, 60 in those of its audit log and head file, and 100 in the server.
In profiles of a busy machine, no function of Sealdex had more than 1.5% of the gateway, and no caller of `memmove` or of the allocator 0.4%.
Not tried: fat LTO, a profile-guided build, and huge pages for the code.

## Was `peak` a regression?

Slightly. On 200,000 documents, three alternating runs took 1,022, 1,080 and 1,027 µs with `d5e956bc`, and 1,145, 1,137 and 1,162 with `981d2855`. Without updates they took 643 to 673 and 686 to 766.
I did not find the cause of that tenth. Single steps of later builds took 1,300 to 1,650 µs on this machine, so one figure of 1.5 ms shows no regression.

## A page of 20 hits

A hit reads a record and a text. Each read woke a blocking thread of its server and then a request thread, and was answered in its own message. The excerpts woke two more threads in the gateway.
System calls were 36% of the samples, and futex calls alone 17%. Now a server reads a small cached range on the request thread, and hits that become ready together share one blocking task. Futex calls are 4%.

`experiments/hits/measure_hits.py`, alternated. The changes were measured only together with those above.

| CPU ms a page | `981d2855` | After |
|---|---|---|
| Texts of 6 KB | 19.9; 16.9; 19.4 | 12.6; 12.4; 12.2 |
| Contracts as DOCX | 34.0; 32.8; 37.6 | 27.0; 35.8; 28.1 |

Of what remains for short texts, 30% is system calls, 16% selects excerpts, and 5% decodes records into strings. Another 13% is the search itself: this corpus is too small for a segment, so phrases are checked in its records.
