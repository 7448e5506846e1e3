# What a text update costs

**Method.** `experiments/update-cost/measure_updates.py --documents 3000 --delay 25 --duration 8 --trace`: 40 servers and 2 gateways on one idle machine with 32 cores and one disk (ext4 without a journal).
Each gateway takes 250 updates a second, as [at full size](where-the-time-goes-format-9.md), so objects are a quarter as many and Raft rounds as many. Three alternating runs; no request failed and no answer was wrong.
Before is `0027d850`, and after is `fe9f1f9b`, which also has [fewer request threads](../decisions/resources/request-threads.md). The middle column is `fe9f1f9b` with the page file switched off.

| For each update | Before | Without the page file | After | † Limit |
|---|---|---|---|--:|
| Servers' kernel time, ms | 14.6; 16.7; 18.8 | 13.8; 10.4; 13.7 | 5.9; 4.7; 6.4 | 0.6 for both |
| Servers' user time, ms | 4.6; 4.9; 5.1 | 4.6; 4.4; 4.9 | 4.8; 4.3; 4.9 | |
| Gateways' time, ms | 2.9; 3.0; 3.1 | 2.4; 2.2; 2.6 | 2.3; 2.1; 2.4 | |
| Disk requests | 61; 56; 68 | 50; 53; 51 | 30; 29; 30 | 6 |
| Disk KB | 298; 299; 329 | 206; 201; 206 | 161; 160; 162 | 71 |
| Search p99 at 10 a second, ms | 91; 66; 62 | 37; 34; 35 | 16; 10; 17 | |
| Update p50, ms | 40; 44; 43 | 47; 45; 50 | 44; 43; 45 | |
| Update p99, ms | 1,876; 2,228; 2,441 | 844; 440; 1,028 | 799; 438; 664 | |

| One follower, a second, under strace | Before | After |
|---|---|---|
| Files created, each with two fsyncs | 83; 97; 40 | 0 |
| Files unlinked | 125; 75; 192 | 1; 13; 12 |
| Fsyncs of the page file | | 45; 42; 36 |
| KB written to fragments; after, whole pages and their erasure | 257; 284; 161 | 1,094; 1,649; 1,371 |
| Fsyncs of the log | 31; 31; 32 | 33; 33; 33 |
| KB written to the log, with its preallocated zeros | 1,328; 1,255; 1,303 | 680; 607; 721 |

No seal fell into a trace, and strace slows the follower. CPU time is not divided by cause beyond the columns.

**The limit** is calculated. 55% of the updates are puts, with 4 KB of record and 3 KB of compressed content. Bytes: 11 KB of fragments, 26 in 40 logs, 5 for packing and 29 for the seal.
CPU: each server has 170 calls and 80 fsyncs a second, at an assumed 30 µs. With the [amplification](../decisions/storage/merges-under-updates.md) of 100 million texts, merges write 340 KB more, and then dominate.

**The suspects.** Files were the largest cause: the page file alone halves the kernel time. Replicating records of up to 4 KB was half of the log's bytes.
What remains is 17 times the limit. It was not profiled. On 5 servers with labels, wakeups were 72% of a follower's samples.

## The full load failed on one machine

One run of `fe9f1f9b` with 40 servers, 8 gateways and 50,000 texts, at 2,000 updates and 1,000 searches a second for 77 s: **97,883 requests failed**, and no answer was wrong.
The 48 processes used 17 cores and wrote 450 MB/s to the one disk. Seals took 3.7 s on average and up to 12, the tail had up to 14,400 updates, and at most 8 merges were due.
The cause was not isolated, and the earlier commit was not run at this load. So neither the target nor a steady state of merges is shown.

From the code, two limits lie near the 6,000 updates a second that failed on separate machines. A round carries 8 MiB for all followers, which was 5,400 updates a second and is now 11,000.
And the tail of 96 MiB must hold two seals, so one gateway has 3.6 s to build and upload 250 MB.
