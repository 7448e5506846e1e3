# `/health` passed on a gateway that could not search

A model tester found this.

**Symptom.** A gateway that was still loading, or that reached no owner of a run, failed every search. `/health` passed, so a load balancer kept sending them there.

**Cause.** The check was only a read barrier. `ownerless_segment_count` also counted an owner that had not loaded the run.

**Fix.** `/health` waits up to 3 s for `Client::can_search`. The status counts only gateways that report the segment.

**Tests.** `gateway_whose_index_cannot_load_serves_everything_but_searches`, which had required the old behavior, and `tests/known_bugs/test_owners.py`.
