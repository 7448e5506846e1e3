# Two full disks put all three replicas of a segment in one zone

Found by a model tester. **This is still open.**

**How it shows.** Of 9 servers in 3 zones, two of one replica group cannot store files. A segment then stays on three servers of
one zone, whose loss interrupts searches until a rebuild.

**Cause.** `write_segment` takes substitutes without regard to zones, and `plan_replica` copies nothing while three replicas
exist.

**Fix to try.** Choose each substitute from the zone with the fewest replicas, and repair a placement that spans too few zones.

**Test.** `test_replicas_span_zones_while_two_disks_are_full` in `tests/known_bugs/test_storage.py`, marked as expected to fail,
not strictly, since timing decides.
