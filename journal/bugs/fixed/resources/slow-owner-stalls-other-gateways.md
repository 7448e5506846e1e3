# One slow owner stalled the searches and publications of healthy gateways

A model tester found this.

**Symptom.** With one gateway at 8 Mbit/s during a compaction, phrase searches through the others waited 35 to over 60 s, and each publication up to 60 s.
With one gateway 400 ms late, callers got 429, "this user is above its share".

**Cause.** An owner waited for its own load without a limit, and only small searches were hedged. Nobody knew which owner had loaded a run, or which was slow.
The indexer waited for every member's preload. Waiting searches held the slots of reads.

**Fix.** Searches and questions [ask holders by their reports](../../../decisions/resources/served-segments.md), and an owner refuses a run that it has not loaded after 200 ms.
A publication waits only briefly once one owner has each run. A read that is shed while searches wait for owners gets 503 with that cause.

**Tests.** In `sealdex-client`: `owner_neither_reports_nor_awaits_a_run_whose_load_has_stalled`, `publication_does_not_await_the_timeout_for_one_gateway_that_never_loads`,
`only_a_few_searches_are_retried_while_no_gateway_serves_a_run` and `ownership/simulation.rs`. Also `tests/known_bugs/test_owners.py`.
