# An import stores its documents after its gateway was cut off for over 10 s

Found by a model tester.

**How it shows.** A gateway is cut off for 14 s during an import, and the leader restarts after 7 s. The import gets 200 and
applies, although the guarantees say that it stores nothing further.

**Cause.** The fence is the expiry of the import's session, and each new leader starts that timer again
(`log/leader/timeouts.rs`).

**Fix.** The gateway times its own renewals (`SessionGuard::has_lapsed`). After 10 s without one, the import fails for good, even if a
later renewal succeeds. The leader's timer stays as it is: it cannot know when its predecessor last heard of the session.

**Cost.** A gateway cannot tell a partition from a cluster without a leader, so an outage of 10 s fails its imports too.

**Test.** `test_import_stores_nothing_after_its_gateway_was_cut_off_for_14_seconds` in `tests/known_bugs/test_imports.py`.
