# A slow update gets 503 if a seal begins meanwhile

Found through `test_concurrent_uploads_succeed_under_an_address_space_limit`, which failed now and then on an overloaded machine.

**How it shows.** Of 96 concurrent uploads to different IDs on a healthy cluster, some get 503 "the state changed since the command was prepared",
after 6 to 8 s. That happened in 2 of 36 runs.

**Cause.** The log rejects a guarded update whose read precedes the start of a seal, and the writer reads again. It did so only within 5 s of the first
attempt, so an attempt that took that long by itself was never repeated. The address space limit had nothing to do with it.

**Fix.** A round during which a seal has begun is repeated until the timeout for contention.

**Test.** `slow_round_that_a_seal_overtakes_is_repeated` in `crates/sealdex-client/src/tests/slow_rounds.rs`.
