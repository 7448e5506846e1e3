# Placement ignored free space, and left a server without a segment

Found by a model tester, with six million texts on 40 servers.

**Symptom.** With the disks 55% full on average, four had 1.2 GiB or less, and server 40 had no segment.

**Cause.** A writer used the preferred servers until they refused, at half a GiB. Servers beyond the last whole group were only substitutes, and every seal went to one group.

**Fix.** See [the placement](../../../decisions/storage/segment-placement.md#spares-seals-and-free-space).

**Tests.** `segment_makes_no_server_nearly_full_while_another_has_space`, `every_server_holds_segments_and_a_spare_takes_from_one_group` and
`segments_of_the_root_shard_are_spread_over_the_groups` in `sealdex-storage`.
