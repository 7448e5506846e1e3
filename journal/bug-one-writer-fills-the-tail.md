# One writer fills the tail for all users

Suspected by a model tester, and shown by a model review. **This is still open.**

**How it shows.** Four connections put texts of 400,000 distinct words for 40 s, on a release build and a busy machine. Beside them, 98 of 151 puts of one word got 429,
with 30 s between two successes. Nothing is lost, and searches go on.

**Cause.** The log refuses every update, also a delete, once the tail has 96 MiB. It does not know users, and the seal of such texts is slow.

**Options.** None is built.

- A reserve for small updates in the replicated state changes which commands of a stored log apply when it is replayed. It needs a new command.
- A gateway could refuse large updates earlier. But it does not see those that other gateways have in flight, and one allowed batch of 128 MiB fills the tail alone.

**Test.** `test_small_put_succeeds_after_a_large_put_of_another_user` in `tests/known_bugs/test_limits.py`, marked as expected to fail.
