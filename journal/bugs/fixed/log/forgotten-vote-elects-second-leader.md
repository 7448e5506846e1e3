# A candidate could count a vote that an old disk had forgotten

Suspected by a model tester, and confirmed by a model review. It was never reproduced.

**The schedule.** Of five servers, A leads. B votes for the candidate C, and returns with an older disk while C is unreachable. A, D and E confirm the leader, so B follows it again.
Then C's request reaches D, and C wins with B's vote. Meanwhile A, B and E commit an update that C lacks, and that C can overwrite on E.

**Cause.** The quorum that confirms a leader meets the quorum of every election that has ended, but not of one that is still open. A vote's call timeout did not end it if the candidate was paused.

**Fix.** Before a candidate counts a vote, it asks that voter and all earlier ones whether they are still the processes that granted theirs. So the votes of any quorum that it counts were all held at one moment.
A voter that restarts after that moment meets another of them in the majority that it must ask, and learns of the term. No clock is involved.

| Rejected | Why |
|---|---|
| End a campaign after one call timeout, and let a restarted server wait that long while a voter is absent | The first fix. It needed equal timeouts on all servers, and a suspended machine's monotonic clock stops. It also delayed restarts by 1 s |
| The same with a clock that counts suspensions | A hypervisor can stop every clock of its guest |
| Request all votes a second time | A voter can forget both, each before the next voter is asked |
| Skip terms after each such restart | Every restart beside a failed server would depose the leader |
| Report granted pre-votes | They are not durable, and a transfer of leadership has none |

**Cost.** An election takes one more round trip, without a disk write. The confirmations grow with the square of the voters, to 780 small calls for 40. A voter that fails between its vote and the last confirmation fails that campaign, and the next one succeeds.

**Tests.** `vote_counts_only_while_the_earlier_voters_still_hold_theirs` runs a candidate's calls against real servers. `restarted_voter_confirms_no_vote_of_its_previous_process` checks the voter. No test runs the whole schedule up to the lost update.
