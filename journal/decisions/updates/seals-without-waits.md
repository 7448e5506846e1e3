# Seals that wait for no single process

## Problem

At 2,000 texts a second the tail's 96 MiB last 6 s. With six million texts on 40 servers a seal took 4 s at the median, 28 s beside one server at 20 Mbit/s, and up to 79 s in a key rotation.

A seal of 16 MiB has 0.7 million pairs, and so no segment. One that starts a little late has over a million, builds a segment, and takes so long that the next one does too. Everything slow was in
that second state: the build, the threads and the memory that it shared with merges, and the three replicas. The gateway that had claimed the seal was a second single process.

## The segment

| Option | Result |
|---|---|
| Publish at the first or second replica | Not enough by itself. The build stays: without any fault, seals took up to 8.8 s here, and 18 s on a busier machine. The upload has it too, for merges |
| Publish the run, and attach its segment later | Not built. `ReplaceSegment` names a run by its segment, so it needs a new command, and would not help during an upgrade |
| **Publish only the records, and let a merge build the segment** | Needs no format: gateways index small runs in memory already, and servers see no search of them |

The root's ordinary merge could not build those segments, because it takes all runs of the root, and a split claims them for minutes. So under load the runs without a segment form batches of their own, small
enough to use neither the memory nor the threads of large merges. Their records may take half of what the tail leaves of an eighth of the memory budget: 830 MB of 14 GB, and no seal fits below 1 GiB. Beyond that a seal
builds its segment as before, and writers get 429, because merges really do not keep up.

**That was too costly with many gateways.** With six million texts, 8 divided gateways, 6,000 searches and 2,000 updates a second, alternating three times, gateways took 3.5 to 4.2 ms of CPU a search
against 3.1 to 3.5 for `c8abd800`. That is about three cores in all, because each gateway indexes each sealed text. At 22,000 searches a second, two of three runs refused 3%, and `c8abd800` none.
So from four gateways on, a seal starts at 28 MiB, which has the pairs for a segment, and builds it. It publishes without it if that fails or the tail reaches 88 MiB, and a hedge or a seal of 48 MiB builds none.
Such a seal is hedged only at 104 MiB or after 6 s, so beside a slow gateway updates depend on the tail's reserve. The simulation and the tables below have the schedule of up to three gateways.

An upload of a segment ends 1 s plus half its duration after the second replica. One replica would let a single crash fail searches. The slow server then gets no upload for 30 s, because as the first
recipient of a third of the chunks it delays the others by up to 7.5 s.

## The gateway

`indexer/seal_schedule/tests.rs` runs the real schedule and state machine in virtual time: 2 to 8 gateways, 16 MB/s, seals of 0.3 s plus 20 ms a megabyte, and one gateway 2 to a million times slower.
Each cell is for 30 seeds of 120 s, and none is a timing.

| Option | Refused of 72,000, if the hedge races | If it closes the overdue seal | All gateways 5 times slower: seals and hedges, racing; closing |
|---|--:|--:|---|
| No hedge | 24,478 | 27,256 | 17 and 0; 18 and 0 |
| After a fixed second | 0 | 30,143 | 17 and 67; **0** and 76 |
| After 1.5 times the median, doubling with each attempt | 260 | 0 | 19 and 1; 16 and 2 |
| **The same, and a gateway whose seal was hedged claims 0.5 s later** | 0 | 0 | 17 and 1; 17 and 2 |

A race never loses progress, whatever the estimate, so cluster version 11 races. Before it the state allows one seal, and the hedge closes it. Pipelined seals of consecutive ranges were not built: they
must publish in order, so the slow one still needs a hedge.

Two wrong guesses. The first version delayed the loser of a race, which is the healthy gateway whenever a moderately slow one just wins: a seed refused updates for 30 s. And durations per byte made
the small seal after a large one look overdue, so half of a seal's cost is now taken as fixed.

## Measurements

`experiments/slow-process/measure_slow_process.py`: 7 servers, 3 gateways, 20,000 texts, batches of 10 in an open loop. The 32 cores were shared with builds, at a load of 50 to 190, so only the counts and
large differences mean anything. No search had a wrong count. The changes were not measured one by one.

At 1,000 texts a second for 40 s, single runs with the first version of the schedule. Each cell has the refused batches of 4,001, and the longest seal that finished.

| Fault | Before | After |
|---|---|---|
| None | 0; 8.8 s | 0; 4.9 s |
| A server at 20 Mbit/s | 981; 19.4 s | 0; 1.5 s |
| A server's fsyncs take 400 ms | 75; 20.0 s | 0; 2.2 s |
| A gateway at 20 Mbit/s | 0; 11.9 s | 0; 1.6 s |
| A gateway 400 ms late | 0; 8.2 s | 0; 1.9 s |
| A gateway's fsyncs take 400 ms | not run | 0; 4.0 s |
| The leader at 20 Mbit/s; with slow fsyncs; 400 ms late | not run | 0; 1.4, 3.9 and 3.6 s. It handed over each time, and updates took up to 0.8, 9 and 14 s |
| A key rotation; a compaction | not run | 0; 2.0 and 1.8 s |
| A rolling upgrade from `c8abd800` | not run | 0; 9.3 s, with 14,302 texts in the tail, which is almost full |

At 2,000 a second for 30 s, alternating. Each run has its failed batches of 6,001, and the machine's load.

| Fault | Before | After |
|---|---|---|
| A server at 20 Mbit/s | 3,661 (75); 2,133 (69); 3,641 (97) | 0 (104); 0 (56); 32 (144) |
| A gateway at 20 Mbit/s | 1,825 (95); 0 (51); 4,544 (127) | 0 (91); 0 (83); 74 (191) |

In three of the runs after the change, and the last one before it, the median batch took 4 to 7 s, and 12 to 63 searches got 429. The gateways probably lacked CPU, but no run on an idle machine shows that.
Only the 32 were refused for a full tail.

With four gateways, and so with segments, single runs at 2,000 a second had no failure: without a fault, with a slow server and with a slow gateway. The longest seals took 1.7, 6.6 and 7.1 s, and the
tail had up to 7,061, 12,343 and 15,068 texts. The last two are at its limit or in its reserve. That schedule was not measured at size.

The rest of an update's path needed no change. An object is durable without its slowest servers, a writer waits at most 50 ms for another gateway's head, and the audit log is local.

## Costs

- Every gateway reads and indexes each record of a seal without a segment once more.
- The start of a seal rejects the conditional updates in flight. At 2,000 texts a second, seals without segments start every second, and not every four. An update whose repeated round takes longer fails after
  60 s. The 74 failures above were of that kind: a stalled gateway makes its updates conditional.
- A hedge repeats one seal's work. A segment can have two replicas until repair has made the third.
- A slow gateway can still hold a merge for long. Its runs then stay unmerged, and if they have no segment, in memory.
