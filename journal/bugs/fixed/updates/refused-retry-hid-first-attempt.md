# A client said that nothing was deleted after 2,000 deletions

**Found by** a model tester. A gateway was killed during `delete --query`, the automatic retry got `count_mismatch`, and the hint said "nothing was deleted". After a lost reply, `label ID` printed "none" as the labels.

**Cause.** Both clients remembered an attempt with an unknown outcome only until an error that is not retried.

**Fix.** The command replaces the hint of any refusal that follows such an attempt. The Python client raises `outcome_unknown` for an update, with the refusal as its cause, as the web page already did. `label` says that the reply was lost.

**Cost.** A Python program sees `outcome_unknown` instead of, say, `on_hold` when the first reply was lost.

**Tests.** `output_after_a_lost_reply_claims_nothing_false` and `test_refused_retry_reports_that_the_first_attempt_may_have_applied`.
