# File I/O on servers

## Problem

A server writes hundreds of small fragments a second and segments of several GB, on the disk where
the log needs a fast fsync. Searches read segments at random, in memory or not.

The figures come from a standalone program on a 32-core EPYC virtual machine with ext4 and Linux
7.3, while other work used the same disk. They are noisy, so both runs are given where there were two.

## Small files

8 threads, 1,600 files of 8 KiB.

| Method | Files a second |
|---|---|
| Temporary name, fsync, rename, fsync of the directory | 746, 607 |
| Final name, fsync, fsync of the directory (chosen) | 1,199, 745 |
| The same, with one directory fsync shared between threads | 1,274, 670 |

The rename is unnecessary: an incomplete file was never acknowledged, so the catalog cannot list it,
and garbage collection removes it. The session is in the file name for the same reason of cost: no
second record has to be made durable.

Sharing the directory fsync was expected to help and was in the first version. It made no
measurable difference and was removed. Appending fragments to shared files would probably be faster
still, but needs compaction, and the target is 440 objects a second.

## Large files

One thread writes 2 GiB while another appends 600 bytes to a log and fsyncs it every 2 ms.

| Method | Write time | Log fsync p50 | Longest log fsync |
|---|---|---|---|
| One fsync at the end | 9.1 s, 1.0 s | 1.2 ms, 0.6 ms | 280 ms, 223 ms |
| An fsync for each 4 MiB (chosen) | 4.3 s, 4.3 s | 1.9 ms, 1.9 ms | 12 ms, 12 ms |

Frequent fsyncs cost about a millisecond at the median and cap one thread near 500 MB/s. They remove
a stall as long as the election timeout.

## Mapped reads

Dependent random reads of a 2 GiB file.

| State of the file | Time for a read |
|---|---|
| Just written in 4 MiB chunks, first 100,000 reads | 418 ns |
| The same, later reads | 341 ns |
| Evicted and read back sequentially | 344 ns |
| The same with `MADV_HUGEPAGE` | 336 ns |
| Not in memory, default advice | 6,343 us |
| Not in memory, `MADV_RANDOM` (chosen) | 195 us |

Prefaulting and explicit huge pages were planned and proved unnecessary here: the kernel mapped 98%
to 100% of the file with huge pages by itself. A file system without large folios may differ.
`MADV_RANDOM` is 32 times faster on a miss, but would fill an empty cache a page at a time, so a
starting server reads its segments once sequentially, which also verifies them.

A miss blocks its thread. Comparing the index size with the machine's memory would overlook memory
limits and other processes, so the server samples its own major page faults and moves evaluation to
a thread pool while they occur. That pool's throughput has not been measured.

## A failure found by a test

Replicas fetch chunks from each other, so that the gateway sends each chunk once. In the first
version a replica waited 5 s for a stalled peer, while the writer declared a replica stalled after
about 2 s. With 2 of 5 servers stalled, it abandoned healthy replicas and returned one copy in place
of three. The writer's delay now includes the peer timeout.
