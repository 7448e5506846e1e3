# Two cut links stop a gateway that reaches a majority and its leader

Found by a model tester. **This is still open.**

**How it shows.** The leader is cut off from follower A, and the gateway from follower B. The leader still commits, but every
request of that gateway fails.

**Cause.** The gateway applies a command only when a majority that it reaches has applied it (`log/barrier_state.rs`), and
nothing brings A up to date.

**Fix to try.** Let a follower without a leader fetch entries from another follower, or relay B's confirmation.

**Test.** `test_gateway_that_reaches_a_majority_and_its_leader_serves` in `tests/known_bugs/test_storage.py`, marked as expected
to fail, not strictly, since timing decides.
