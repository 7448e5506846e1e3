# Two transfers can wait for each other's memory

Found by a model review.

**How it showed.** Two reservations that each need the other's memory stalled until one failed after 30 s. Only a unit test has shown it.

**Cause.** A transfer's share of the memory budget grows while it is held.

**Fix.** The pool knows the reservations that wait to grow. If none of them could succeed even after all other memory was released, the
newest gets 429 at once, and the others continue.

**A cycle through a second reservation** of one request still took 30 s. Eight concurrent imports of one line of 3 MB showed that under a budget of 256 MiB: each held its buffer, and waited for its block. They took 30.6 s, and now take 3.0.

- A request marks what it keeps until it ends: its permit's bytes, and the blocks of an atomic import. Those count as blocked while any of its reservations waits. If they and the wait exceed the user's share, the reply is 413.
- An import whose next block does not fit first consumes its earlier blocks.
- Counting all reservations of a request would refuse waits that end by themselves, because the reads of a page of hits release their memory without each other.

**Limit.** Blocks that an import has read ahead are not counted while a file in an earlier block waits for a parser's memory, and neither is the permit in the tasks of a production. The timeout ends such a cycle. None has been seen.

**Tests.** `newer_of_two_resizes_that_wait_for_each_other_fails_at_once`, `resizes_wait_until_their_timeout_for_memory_that_may_be_released` and `cycle_through_the_retained_memory_of_requests_ends_before_the_timeout` in `sealdex-client`,
and `test_atomic_import_above_the_share_of_its_user_gets_413` in `tests/known_bugs/test_limits.py`.
