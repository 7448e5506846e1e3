# Erasure coding of objects

## Problem

Objects must survive the loss of any minority of all servers. With plain copies that costs 20 times
the data on 40 servers. Writes must also continue in the seconds before the leader marks a failed
server as down, and on a full disk, which the leader never notices.

## Choices

**Number of data fragments.** These are calculated for 40 servers, where the minority is 19.

| `k` | Bytes stored per byte | Servers that may miss a write |
|---|---|---|
| 21 | 1.9 | 0 |
| 14 (chosen) | 2.9 | 7 |
| 1, on 20 servers | 20 | 20 |

With the largest `k`, every write waits for the slowest of 40 disks, and one replaced disk forces
every object to be encoded again.

**Contiguous data fragments, not stripes.** A `get` reads a small range of a large object. With
contiguous fragments, one server answers it. The code treats each 64-byte column separately, so a
degraded read fetches only that range from `k` servers. One case needed its own handling: a short
range across two fragments covers the last columns of one and the first of the next, and a single
decode would fetch `k` whole fragments. It is read as two ranges.

**Memory of failed writes.** Without it, each write to a cluster with a stalled minority would pay
the 0.5 s stall timeout and a second encoding. The writer's process now remembers the servers that
failed and probes them in the background. When the hints leave too few servers, it ignores them and
sends a copy to all, so a stale hint cannot make a write fail. The table is process-wide, which is
acceptable only because it is a hint.

**Repair always encodes a new generation.** Restoring only a missing fragment would write 1 fragment
in place of 40, but would need a second code path for growth, removal and degraded objects. It was
not built or measured.

**No repair for servers that are only down.** With 19 of 40 down, the only durable encodings have
`k` of 1 or 2, which would multiply the space of all objects by 4 to 7 on the 21 survivors.

## Measurements

Real servers in one process, TLS on loopback, one shared ext4 disk, the test profile, a 32-core EPYC
virtual machine with a load average of 70 from other work. One run; 200 operations for each median.
"Stopped" means a largest minority that includes data fragments and is not marked down.

| Operation | 5 servers | 2 stopped | 9 servers | 4 stopped |
|---|---|---|---|---|
| Write 100 KB, p50 / p99 | 7.9 / 16 ms | 8.0 / 21 ms | 7.7 / 19 ms | 5.4 / 16 ms |
| First write of the series | 3.9 ms | 21 ms | 9.0 ms | 9.1 ms |
| Read 1 KB of 32 MiB, p50 | 0.25 ms | 2.0 ms | 0.18 ms | 2.0 ms |
| Read 32 MiB | 89 ms | 351 ms | 88 ms | 387 ms |

The grace period for stragglers was enough for 399 of the 400 healthy writes to reach every server.
None of 32 writes of 32 MiB, run 16 at a time, mistook load for a stall.

Encoding alone, 14 of 40, in a release build: 0.04 ms for 100 KB, and 156 ms for 32 MiB. Small
objects are therefore encoded on the calling thread and large ones on a blocking thread. The large
case is 12 times slower for each byte. Encoding in cache-sized column ranges has not been tried.
