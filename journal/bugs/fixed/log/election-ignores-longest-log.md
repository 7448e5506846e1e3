# An election discards an update that a reachable server has

Found by a model tester.

## Symptom

A bare majority stored a batch, and one of those servers lost its last write. The only intact holder ran throughout, but another server won and truncated its log.

## Cause

Restarted voters required the longest reported log for only 3 s once any gateway had reported. The holder needed several campaigns to learn their terms.

## Fix

The requirement lasts until a leader is heard. It follows new reports, and drops a log only when its server has missed two rounds and a gateway has reported. Learners' logs are left out: they count toward no commit, and a learner never campaigns.

I planned to let the holder adopt the highest reported term at once. That only saves time, so I left it out.

My first version waited for any voter that answered. A second model tester showed an outage with one faulty server: the former leader had an uncommitted entry, and could open no connection or heard no gateway. I first relayed the gateways' heads to it. That spread the head of a revoked gateway, and then elected a leader that the starting gateway could not reach. I then counted a holder that waits for a gateway as failed, and a third model tester lost an update that way: a cut link is not a failed server. Now a holder accepts a relayed head that its log includes, and transfers leadership once elected. It counts as failed only if it cannot write or reaches no quorum. That keeps the promise for a failed minority: if only failed servers have a committed entry, a majority has failed. Copying such a holder's entries would cover that case too, and is not built.

Cost: after a restart, a failed server with the longest log delays the election by two rounds of reports.

## Test

`no_election_discards_the_last_update_while_its_holder_answers`, `last_update_survives_although_its_only_holder_hears_no_gateway`, and the two tests of the longest log beside them.
