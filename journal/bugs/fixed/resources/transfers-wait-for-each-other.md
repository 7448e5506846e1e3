# Two transfers can wait for each other's memory

Found by a model review.

**How it showed.** Two reservations that each need the other's memory stalled until one failed after 30 s. Only a unit test has shown it.

**Cause.** A transfer's share of the memory budget grows while it is held.

**Fix.** The pool knows the reservations that wait to grow. If none of them could succeed even after all other memory was released, the
newest gets 429 at once, and the others continue.

**Limit.** The pool does not know which reservations belong to one request. If a cycle passes through a second reservation of a waiting request,
such as an import's earlier block, the timeout of 30 s still ends it, with 429.

**Tests.** `newer_of_two_resizes_that_wait_for_each_other_fails_at_once` and `resizes_wait_until_their_timeout_for_memory_that_may_be_released` in `sealdex-client`.
