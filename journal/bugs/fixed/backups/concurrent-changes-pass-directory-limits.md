# Concurrent changes passed the limits of walls and rules, and then no backup restored

Found by a model tester.

**How it showed.** With room for 2 more walls of 1 MB, up to 8 of 16 concurrent ones were accepted. A restore into an empty cluster
then got 413 before its first document. A write key stored 33 MB of directory rules, whose limit is 8 MiB.

**Cause.** The limits are totals, and the compare-and-swap of a change covers one of 1,024 buckets. A restore applied the limits again.

**Fix.** A change that could not be repeated 4,096 times within a limit requires that no setting was written since it computed the
total, and is otherwise computed again. The limit of rules moved into that loop. A restore is exempt from these limits and from that
of the holds, and a change that adds nothing is possible above them.

**Cost.** Large changes, and all near a limit, conflict with every setting write. Requiring that of small ones too would make
concurrent sign-ins retry each other. So a small change that began far from a limit can still land after large ones have reached it,
and pass it by its own size; that stops no restore.

**Tests.** `concurrent_rules_stay_within_their_limit` and `concurrent_walls_stay_within_their_limit_which_stops_no_restore` in `restore_limits.rs`.
