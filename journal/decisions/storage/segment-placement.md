# Placement of segments

## Problem

Every search reads every shard, and its cost is mostly the number of servers that it contacts. The
busiest server must stay within 1.3 times the mean, and a change of membership should move few of
the multi-gigabyte files. The figures below are calculated, or asserted by the placement tests.

## Options

| Option | Servers for a search, of 40 | Balance of 64 shards | Moved when a 14th group is added |
|---|---|---|---|
| Hash each shard to 3 servers | depends on the hash, and grows with the shard count | random | little |
| Groups of 3, `shard % groups` | 13 | 4 or 5 a group | about 80% |
| Groups of 3, consistent hashing | 13 | random: a mean of 4.9 with a standard deviation of 2.1 | about 7% |
| Groups of 3, replayed growth (chosen) | 13 | 4 or 5 a group | 4 of 64 |

Hashing balances well only with many more items than groups, and there are a few dozen shards. But
the shards of one depth are known in advance, so their assignment can be computed exactly: start
with one group, add groups one at a time, and give each new group the shards above the new quota.

Groups come from server numbers, not from positions in the member list. With positions, the removal
of server 1 would change a member of every group. With numbers, a server from outside the groups
fills the gap: removing any one of 40 servers copies at most 10 of 384 replicas.

Substitutes for a server that is down are ranked by a hash of the shard and the server. With 1,024
shards, the 79 replicas of one server go to at least 30 others.

## Spares, seals and free space

At first up to two servers held no segment, which is a quarter of a cluster of 8, and one group had every segment of the root shard. These figures are calculated.

| Change | Gain | Cost |
|---|---|---|
| A spare rotates with the three servers of one of the first groups, which have the most shards | With 8 servers, the fullest holds a quarter less. With 16 leaves on 40, eight hold two instead of nine | A search may ask one more server for each spare. A change of membership moves up to 9 more of 384 replicas for each |
| The ID of a root segment selects its group, from 6 servers on | A server gets a thirteenth of those segments, instead of all or none | None for searches, which ask every group anyway |
| The writer asks the preferred servers for their free space, and puts last those that the segment would leave nearly full | No disk gets under 4 GiB by a segment while another has space, apart from simultaneous uploads | One round of calls, of at most 250 ms. Repair copies the segment once its preferred server has space |

The first two wait for cluster version 11. Otherwise the two releases would move each other's segments during an upgrade.

Sixteen leaves are 48 replicas, so some of 40 servers must hold twice as much as the others. More leaves would even that out, but each costs every search its tokens.
Free space is not in the replicated state, because servers would have to log it, and every change would move segments. Repair needs no more than its rule that a copy leaves 4 GiB.
