# Under `ulimit -v`, concurrent uploads abort the gateway or get 500

Found by a model tester. **This is still open.**

**How it shows.** With 32 cores and a limit of 12 GiB, 48 uploads of 440 KB abort it, with 0.7 GiB resident.
`MALLOC_ARENA_MAX=2` avoids it.

**Cause.** glibc maps 64 MiB for each thread's arena, which the budget ignores. Each parser has three threads, and a failed
start panics.

**Fix to try.** Limit the arenas with `mallopt`, and subtract the mapped size from the limit.

**Test.** `test_concurrent_uploads_succeed_under_an_address_space_limit` in `tests/known_bugs/test_limits.py`, marked as
expected to fail, not strictly, since timing decides.
