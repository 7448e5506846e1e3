# The test of late attempts failed on a restore's slow retry

Found by a model that ran the tests at a load average of 250. **The test was wrong, and the product is unchanged.**

**How it showed.** `no_route_applies_after_its_retry` failed once, because a restore got 504. The log was lost, so the match with the schedule below is an inference from the route and the status.

**Cause.** The first attempt has no idempotency key, and is paused just before the reply to its last command. The retry takes over 50 ms to reach the log, at a gateway that had not seen that command at the retry's arrival.
It then cannot tell whether the equal request came before or after it, and refuses: "another request may have written the same data while this one waited". The test knew that refusal as 503, and sent the retry again.
A restore notices it only after steps that may have stored something, so it must answer 504, which the test did not expect.

**What did not reproduce it.** Eight runs at a load average of 150 to 210, at nice 6 to 14 or with SIGSTOPs of 0.12 and 1.2 s, all passed.
Cutting the retry's gateway off from the servers for 100 ms did so in 3 of 3 runs, at that one point of 26. With that cut, every other route answered 503 or succeeded.

**Fix.** The test also repeats the retry after 504, but only for a restore, without a key, after a commit, and with that message. Its other requirements, its timing and its workload are unchanged.

**Test.** `restore_does_not_apply_after_a_slow_retry_without_a_key` forces the schedule, and fails with the former condition.
