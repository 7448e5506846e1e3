# A gateway that reached one server made it copy the whole index

A model tester found this.

**Symptom.** One gateway reached 1 of 15 servers, which went from 25% to 100% of the index within 25 s.

**Cause.** A gateway [asks reachable servers for the segments that it cannot reach](unreachable-segment-is-not-rebuilt.md), and did so although it could serve nothing.

**Fix.** It asks only while it reaches a majority. The copies then spread over at least half of the servers, so servers need no limit of their own.

**Test.** `test_gateway_that_reaches_one_server_has_no_segment_copied_to_it` in `tests/known_bugs/test_storage.py`.
