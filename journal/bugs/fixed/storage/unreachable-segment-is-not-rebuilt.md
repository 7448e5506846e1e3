# Searches fail without end if only the gateway is cut off from a replica group

Found by a model tester.

**How it shows.** With 7 or more servers, the gateway loses its route to the three holders of a segment, and reaches the others
and the leader. Every search gets 503, and no rebuild starts.

**Cause.** `has_usable_replica` in `servers/replicas.rs` uses only the leader's view of which servers are down.

**Fix.** A client probes each server every 2 s. If it has twice missed all holders of a segment, or all its preferred servers, it asks a server that it
reaches to keep a replica for the next minute. That server copies the file from the others.

**Rejected.** A rebuild on reachable servers. Repair would move the new segment back to the preferred ones, and so on without end.

**Cost.** One small call from each gateway to each server every 2 s.

**Test.** `test_search_resumes_when_only_the_gateway_lost_a_replica_group` in `tests/known_bugs/test_storage.py`.
