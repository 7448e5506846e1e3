# Putting the original disk back ends the cluster

Found by a model tester.

## Symptom

The follower of two servers ran briefly on an empty directory, or its bundle ran twice. With the original disk, it marked its intact log as stale at its next start, and there was never a leader again.

## Cause

The empty server had its new incarnation appended, and the original's own acknowledgment committed that. The original then gave up the vote that any further change needed.

## Fix

A replaced incarnation is stale only once it is no longer a voter. Until then it votes, and proposes the reverse replacement. A server also asks for no new incarnation while the leader hears from its number, since two live processes would otherwise replace each other without end. Taking a third incarnation does not work: that clears the log, which the swap of voters needs.

Cost: a rejoin starts up to 500 ms later.

## Test

`intact_voter_takes_its_number_back_from_a_successor`.
