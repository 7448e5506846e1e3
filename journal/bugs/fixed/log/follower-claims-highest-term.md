# A follower that claims a high term captures a gateway

Found by a model tester.

## Symptom

It answered the search for a leader with term 1,000,000, and refused everything else. The gateway never served, and named nobody.

## Cause

The highest claimed term won without a witness, and the audit of a silent leader deposed the honest one.

## Fix

The audit compares the claim with the other servers' terms. If a majority has not reached it, the server is quarantined, and its claims no longer displace a known leader. A gateway without a state does not know the voters, so it avoids the server, keeps the other servers' answers, and decides when its first state arrives.

At first it dropped those answers, and then followed the honest leader without naming anybody. `follower_that_claims_the_highest_term_does_not_pass_for_the_leader` failed once, at a load of 160, and that was
taken for the cause. But its client has the liar as its only seed, so an audit before the first state hears from nobody else. By reading, such an audit can then end with a deposition and no quarantine, if too few servers
name a leader. So each comparison of an audit now checks the claimed term too. That failure was not reproduced.

## Test

`follower_that_claims_the_highest_term_and_then_refuses_is_quarantined`, and `claim_that_is_disputed_before_the_first_state_ends_in_a_quarantine`.
