# Two servers split the vote in every term

Found by a model tester. The third release has it too.

**How it showed.** Three servers had a round trip of 70 ms, and the leader was killed. No update succeeded again. At 10 ms it once took 37 s.

**Cause.** Followers campaign 25 ms apart, in an order that starts after the server for which they last voted. On a slower network both campaign. Each has then voted for itself,
so both have the same rank, and nothing in the timer was random. The [measurements of the fixed order](../../../decisions/log/failover.md) all ran on one machine, where the first campaign wins.

**Fix.** A repeated campaign waits a random fraction of the election timeout. The first one is as quick as before. A voter also restarts its timer when the candidate confirms its vote, which takes one more round trip.

**Test.** `rivals_of_equal_rank_drift_apart_by_the_longest_allowed_round_trip` checks the timer.
With the tester's delaying proxy, 12 failovers took at most 0.7 s at a round trip of 10 ms, 1.2 s at 70 ms and 3.8 s at 120 ms, on a busy machine.
A test of real processes was discarded: without the fix it took 50 s instead of 8, but passed, because the scheduler's noise ended the ties.
