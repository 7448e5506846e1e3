# A leader's false rejection passes for a success

Found by a model tester.

## Symptom

With a false `Conflict` for its checkpoint, a rotation finished although the new key alone could not open the cluster. With a false `Superseded`, a revocation got 200 without its tombstone, and a restore revived the key.

## Cause

Both rejections say that another command has done the work, and callers believed the leader.

## Fix

The gateway runs a barrier and looks for that checkpoint or that request in its own chain. Without it, the purge fails, or the request gets 504.

## Test

`checkpoint_does_not_count_as_committed_on_the_word_of_the_leader` and `step_does_not_count_as_superseded_on_the_word_of_the_leader`.
