# An import stores its documents after its gateway was cut off for over 10 s

Found by a model tester. **This is still open.**

**How it shows.** A gateway is cut off for 14 s during an import, and the leader restarts after 7 s. The import gets 200 and
applies, although the guarantees say that it stores nothing further.

**Cause.** The fence is the expiry of the import's session, and each new leader starts that timer again
(`log/leader/timeouts.rs`).

**Fix to try.** Let the gateway also fail the import if its last successful renewal is older than 10 s.

**Test.** `test_import_stores_nothing_after_its_gateway_was_cut_off_for_14_seconds` in `tests/known_bugs/test_imports.py`,
marked as expected to fail, not strictly, since timing decides.
