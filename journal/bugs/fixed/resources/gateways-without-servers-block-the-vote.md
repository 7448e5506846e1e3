# Gateways without servers prevented their own replacement

A model tester found the first case, and a seeded simulation the second.

**Symptom.** When three of five gateways lost the servers, the other two failed searches for 24 s instead of 10. Under some one-way cuts, an evicted gateway was admitted and evicted again without end.

**Cause.** Members that reported a lack of servers cast no vote, but counted towards the majority. A member admitted a gateway by the votes that it heard, however few those were.

**Fix.** Such members abstain. A minority admits only a gateway that it reaches, and whose eviction it has not seen.

**Tests.** `minority_with_servers_replaces_a_majority_without_them` and `member_that_hears_only_a_minority_does_not_readmit_an_evicted_gateway` in `ownership/simulation.rs`.
