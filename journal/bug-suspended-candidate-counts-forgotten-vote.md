# A candidate on a suspended machine can count a forgotten vote

Found by a model review, and never reproduced. **Open. No fix was attempted, and one may exist.**

**The schedule.** It is that of [the forgotten vote](bug-forgotten-vote-elects-second-leader.md): a voter returns with an old disk while the candidate is unreachable. Here the candidate's machine is
suspended during its campaign, and resumes after that voter has followed the leader again. The candidate can then win, and overwrite an acknowledged update.

**Cause.** A campaign ends after one call timeout of the monotonic clock, which stops during a suspension. A process that is only paused is not affected.

**Plan.** Measure that timeout with a clock that counts suspensions. That would not help where a hypervisor stops every clock of its guest.

**Test.** None. The tests cannot suspend a machine, and none runs the whole schedule even without a suspension.
