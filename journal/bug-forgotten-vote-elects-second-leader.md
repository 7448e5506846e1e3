# A candidate could count a vote that an old disk had forgotten

Suspected by a model tester, and confirmed by a model review. It was never reproduced.

**The schedule.** Of five servers, A leads. B votes for the candidate C, and returns with an older disk while C is unreachable. A, D and E confirm the leader, so B follows it again.
Then C's request reaches D, and C wins with B's vote. Meanwhile A, B and E commit an update that C lacks, and that C can overwrite on E.

**Cause.** The quorum that confirms a leader meets the quorum of every election that has ended, but not of one that is still open. A vote's call timeout did not end it if the candidate was paused.

**Fix.** A candidate counts no reply later than one call timeout after its first request. A restarted server follows a leader at once only if every other voter answers and none is in a later
term. Otherwise it uses only reports that it requested one call timeout after its start, when each campaign that has its vote has ended.

| Rejected | Why |
|---|---|
| Skip terms after each such restart | Every restart beside a failed server would depose the leader |
| Report granted pre-votes | It needs no clock, but they are not durable, and a transfer of leadership has none |

**Limit.** This compares two durations. It needs the same election timeout on the servers, and a candidate's monotonic clock that keeps running, which [a suspended machine's does not](bug-suspended-candidate-counts-forgotten-vote.md).

**Cost.** While a voter is down, a restarted server takes part after 1 s instead of at once.

**Tests.** `campaign_counts_no_reply_after_the_call_timeout` and `restarted_server_outwaits_the_campaign_of_an_absent_voter` in `sealdex-server` check one half each. No test runs the whole schedule.
