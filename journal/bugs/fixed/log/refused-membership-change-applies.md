# A membership change gets 503 and applies

Found by a model tester.

## Symptom

The removal of the leader got 503 and took effect later. So could an addition with a zone.

## Cause

Both send two commands, and returned the error of the second alone.

## Fix

Once the first may have applied, a later refusal becomes 504.

## Test

`membership_change_that_may_have_applied_is_not_reported_as_refused`.
