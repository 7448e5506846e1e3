# `/metrics` gets 429 during a loss of the majority

Found by a model review.

**How it shows.** While many users search without a majority, scrapes and status requests are shed. So the alert
`SealdexNoLeader` has no sample to fire on.

**Cause.** Both routes share the admission class of searches, each of which then holds its slot for 5 s.

**Fix.** The status and the metrics have an admission class of their own.

**What failed.** The router took every class but that of searches for an update, and ran a barrier first, so the 429 became a 503. The test
only excluded 429. It now requires 200.

**Test.** `test_metrics_answer_while_users_search_without_a_majority` in `tests/known_bugs/test_storage.py`.
