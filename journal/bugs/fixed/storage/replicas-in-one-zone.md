# Two full disks put all three replicas of a segment in one zone

Found by a model tester.

**How it shows.** Of 9 servers in 3 zones, two of one replica group cannot store files. A segment then stays on three servers of
one zone, whose loss interrupts searches until a rebuild.

**Cause.** `write_segment` takes substitutes without regard to zones, and `plan_replica` copies nothing while three replicas
exist.

**Fix.** The writer takes each substitute from a zone with the fewest replicas. Repair copies a segment to a further zone, and drops the
replica that shares one, not the last in rank.

**Test.** `test_replicas_span_zones_while_two_disks_are_full` in `tests/known_bugs/test_storage.py`. `repair_adds_a_zone_and_keeps_it` in `crates/sealdex-storage/tests/storage/placement.rs`.
