# A gateway dropped indexes that no other gateway had

A model tester found this, with three triggers.

**Symptom.** A gateway that had taken over the indexes of lost owners gave 503 again:

| Trigger | Duration |
|---|---|
| An admin revoked one of the lost gateways | Until all were revoked |
| A gateway was added, or an owner returned with stale indexes | Until that had loaded them: 10 to over 60 s |
| Its own barrier failed once, while the owners lacked the servers | 20 s |

**Cause.** A takeover lasted only while the last probe of every owner and target had failed. A revoked gateway was not probed, a loading one answered, and a failed barrier reset the outages.

**Fix.** A gateway [keeps a slot until an owner reports its segments](../../../decisions/resources/served-segments.md). A revoked member counts as failed, and a failed barrier changes no outage.

**Tests.** `ownership/simulation.rs`, and `replacement_of_all_gateways_takes_over_the_slots_of_a_revoked_one`, in `sealdex-client`.
