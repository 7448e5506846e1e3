# An election discards an update that a reachable server has

Found by a model tester.

## Symptom

A bare majority stored a batch, and one of those servers lost its last write. The only intact holder ran throughout, but another server won and truncated its log.

## Cause

Restarted voters required the longest reported log for only 3 s once any gateway had reported. The holder needed several campaigns to learn their terms.

## Fix

The requirement lasts until a leader is heard. It follows new reports, and drops a log only when its server has missed two rounds and a gateway has reported. Learners' logs are left out: they count toward no commit, and a learner never campaigns.

I planned to let the holder adopt the highest reported term at once. That only saves time, so I left it out.

Cost: after a restart without a leader, a voter that has the longest log and cannot campaign delays the election until it can or is stopped.

## Test

`no_election_discards_the_last_update_while_its_holder_answers`.
