# Imports, merges and rebuilds at full size

50,000,000 documents in 64 segments of 2.1 to 2.4 GB, on 40 servers and 8 gateways. Every figure is from one run on the same
virtual machines. Their hosts stole between 0 and half of a machine's cores, varying by the minute, so only large differences count.

## An import alternated between building and uploading

Of 474 s, the input took 152 s. Then each gateway built a segment for 14 s with an idle link, and uploaded it for 15 to 40 s with idle cores.
Three parts may run at once, but a build reserves 4.8 GB, and the share of builds was 6 GB.

| Change | Result |
|---|---|
| **36% of the budget for builds instead of 21%, taken from the tables** | Building and uploading took 238 s instead of 322 s, although that key's index was 15% larger. Most gateways were done after 165 s |
| Builds borrow the tables' unused share | Not built: a table that then finds no memory stays in a file for good |
| A pipe of 1 MiB instead of 64 KiB | **A wrong guess**, removed. The input rate followed the client's stolen time, from 41 to 98 MB/s, with either size. A local pipe moved 2 GB/s with both |

The cost: a gateway with 16 GiB now keeps part of these tables in files. Its builds already exceeded their share.

The roofline is the replica groups, not the gateways, which send 500 MB/s. Each server receives 12 GB at 100 to 150 MB/s, and relays two thirds as much.
A group is as fast as its slowest server. With 85 s for 8.5 GB of compressed input, that is about 3.5 minutes.

## Merges tripled the p99 of searches

One of two gateways compacted beside `day`. I expected the build's threads to be the cause, but second by second p99 was 40 to 55 ms while they ran.
It was 130 to 225 ms while the record objects went to all 40 servers at 300 to 530 MB/s, and up to 150 ms while they were read.

| | p99 before, ms | During | Worst 2 s | Highest rate, MB/s |
|---|--:|--:|--:|--:|
| No bound | 37 | 111 | 215 | 536 |
| **8 MiB in flight in each direction** | 55 | 93 | 124 | 233 |

The second run had more stolen time, most of all in its worst seconds. Both merged about one segment in 35 s.
On other machines, p99 later rose from 44 to 96 ms, with 291 ms in the worst 2 s. So the window removes the link's bursts, but its gain in latency is not established.
A fixed rate would have been simpler, but would suit only one kind of link. The window applies while the gateway answers searches, and so also slows large uploads then.

## Rebuilds

19 servers were paused, among them 6 whole replica groups with 30 segments. That is the worst case: 19 random servers include 1.3 groups on average.

| | Last segment rebuilt, s |
|---|--:|
| One rebuild at a time on each gateway, on 4 threads because failing searches counted as load | 162 |
| Two at a time, on 6 threads | 178 |
| **And one replica each, while servers postpone their copies** | 138; 70% of the segments after 80 |

**I expected the overlap to halve the time, as for imports.** But 21 servers had to receive 10 GB each, and the slowest decided.
The third run had no searches, and started when a majority returned. Its last three segments went to servers that took 20 to 80 MB/s,
so a single replica now gets one competitor after the time that 100 MB/s would need. With it, on quieter hosts and under load, searches were back after 102 s; its own gain is unknown.

The goal of 30 s is out of this design's reach. One segment alone takes 24 s to read, build and upload, and each gateway has four.
A smaller temporary segment without columns would reveal more. Searching the lost runs in memory would have every gateway read 13 GB.
