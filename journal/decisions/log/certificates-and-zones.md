# Keys and zones in the membership

## Revocation

A removed server could still read fragments and send Raft messages, and a stolen gateway could not be excluded.
Bundles of 0.1.0 had to keep working. The options were compared by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Who records a server's key? | The first gateway that connects. The authority issues one key for each number | The operator, in `node add`: old bundles have no record of it. The leader: it is not trusted |
| Which gateways are accepted? | All but the revoked. Servers report every certificate that they have seen, so none can hide | Only the registered: a gateway must read the log before it can authenticate a command |
| Which numbers count as removed? | Unused ones up to the highest so far | A list: it would miss removals before the upgrade |
| When is the check made? | After the handshake and before each request | At the handshake only: connections never end by themselves |

A strict allow-list deadlocks a server that missed a change: its new leader is not in its state. So it also accepts
the nodes of a newer configuration that a member reports, and, while it has no leader, numbers above any that it knows.

Head reports opened a hole: a revoked gateway could report a huge term to a restarted server, which would then never
accept the entry with the revocation. A revocation therefore forces a snapshot, and a leader that a majority confirms overrides the heads.

## Zones

Servers 1 to 3 held all replicas of their shards, and consecutive servers probably share a rack.

| Option | When one server is removed |
|---|---|
| Group `i` is the `i`th server of each zone | Every later group of that zone changes a member |
| **Groups are stored in the membership** | A spare takes its position: 16 of 192 replicas move in the placement test with 13 servers |

Filling the groups is a bipartite matching in which one exchange always suffices. A seeded test checks that every group is
full and spans the most zones, over 100 random clusters with 10 changes each.

With three zones, the smallest limits the number of groups, so zones of 10, 10 and 2 servers put segments on only six.
Two replicas in one zone would use more servers, but would leave one copy after that zone's loss.
