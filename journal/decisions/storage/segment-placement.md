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

## Costs

Up to two servers hold no segments, which is a quarter of the servers in a cluster of 8. Segments
that span all shards go to the first group. That adds no server to a search, but makes the group
busier. Spreading them by segment ID has not been tried.
