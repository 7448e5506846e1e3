# A gateway cannot restart after the loss of its seeds

Found by a model tester.

## Symptom

The cluster grew from 1 server to 3 and lost the founder. The gateway never started again.

## Cause

It stored the other gateways' URLs, and not the members' addresses.

## Fix

It keeps them in `head.members`, within 100 ms of a change.

## Test

`gateway_restarts_after_the_loss_of_all_its_seeds`.
