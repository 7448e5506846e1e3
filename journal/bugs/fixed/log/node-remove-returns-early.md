# `node remove` trusts a stale gateway, or waits for an unrelated server

Found by a model tester.

## Symptom

A gateway that had been cut off since before the server's addition did not list it, so the command said to delete the only copy of all data. With a pending learner, the command never returned.

## Cause

It accepted any status, and waited for the cluster-wide `membership_change_pending`.

## Fix

It accepts only a status with a leader, which follows a barrier and so includes the command. The tester suggested returning a log index, which that makes unnecessary. It waits for the state of its own server, and for that server to leave the new `voters` of the status.

## Test

`change_is_finished_only_in_a_confirmed_state_and_whatever_else_is_pending`.
