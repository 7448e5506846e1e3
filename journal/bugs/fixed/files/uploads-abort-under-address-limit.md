# Under `ulimit -v`, concurrent uploads abort the gateway or get 500

Found by a model tester.

**How it showed.** With 32 cores and a limit of 12 GiB, 48 uploads of 440 KB aborted it, with 0.7 GiB resident.

**Cause.** glibc maps 64 MiB for each thread's arena, which the budget ignored. Each parser has three threads, and a failed
start panicked.

**Fix.** Under `ulimit -v` or `ulimit -d`, servers and gateways limit glibc to two arenas, and mimalloc gives each allocation above 4 MiB its own mapping.
The default budget starts from half of such a limit; `journal/bugs/fixed/resources/distinct-words-abort-seal.md` has the measurements. A thread that cannot start
interrupts the extraction, so the upload gets 503.

**Cost.** Under those limits only: C libraries share two arenas, and each large allocation takes system calls (not measured).

**Test.** `test_concurrent_uploads_succeed_under_an_address_space_limit` in `tests/known_bugs/test_limits.py`. The failed start of a thread has no test.
