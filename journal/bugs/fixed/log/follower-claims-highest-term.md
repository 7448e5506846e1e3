# A follower that claims a high term captures a gateway

Found by a model tester.

## Symptom

It answered the search for a leader with term 1,000,000, and refused everything else. The gateway never served, and named nobody.

## Cause

The highest claimed term won without a witness, and the audit of a silent leader deposed the honest one.

## Fix

The audit compares the claim with the other servers' terms. If a majority has not reached it, the server is quarantined, and its claims no longer displace a known leader. A gateway without a state only avoids it, since it does not know the voters.

## Test

`follower_that_claims_the_highest_term_and_then_refuses_is_quarantined`.
