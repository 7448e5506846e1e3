# Tests with several threads failed now and then with "Bad file descriptor"

Found by a model that repeated a new test. **The harness was wrong, and the product is unchanged.**

**How it showed.** `test_disk_use.py` failed in 1 of 3 runs with `httpx.ReadError`. With 48 threads, 7 of 8,000 requests for `/health` failed so.

**Cause.** All threads of a test shared one `httpx.Client` that keeps no idle connection. The error comes from the test's own process: by all signs, the pool closes a connection that it has just given to another thread.
The concurrent tests of `test_limits.py` had the same risk, and count such an error as status 0.

**Fix.** `Cluster.client` in `tests/known_bugs/harness.py` is one client for each thread. Then 0 of 8,000 requests failed.
