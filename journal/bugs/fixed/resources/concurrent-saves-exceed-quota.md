# Concurrent saves exceeded the quotas of saved searches

Two model testers found this.

**Symptom.** 60 concurrent saves gave one reader 6 million `max_matches`, with a limit of one million.

**Cause.** The quotas were checked before the search, and not in the write. Moving the check there does not suffice, because a guard covers only the rows that its update writes, and each save writes others.

**Fix.** The check is in the write, and every save also removes one row that never exists. So of two concurrent saves, on any gateways, readers refuse the later, and it checks again.

**Cost.** The saves of a cluster commit one at a time. A gateway of the previous release does not write that row, so the quotas hold once all gateways are upgraded.

**Test.** `test_concurrent_saves_through_two_gateways_keep_the_limit_of_saved_matches` in `tests/known_bugs/test_limits.py`.
