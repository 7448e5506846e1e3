# Searches fail without end if only the gateway is cut off from a replica group

Found by a model tester. **This is still open.**

**How it shows.** With 7 or more servers, the gateway loses its route to the three holders of a segment, and reaches the others
and the leader. Every search gets 503, and no rebuild starts.

**Cause.** `has_usable_replica` in `servers/replicas.rs` uses only the leader's view of which servers are down.

**Fix to try.** Count a replica that this gateway cannot reach as unusable, and place the rebuilt segment on servers that it
reaches.

**Test.** `test_search_resumes_when_only_the_gateway_lost_a_replica_group` in `tests/known_bugs/test_storage.py`, marked as
expected to fail.
