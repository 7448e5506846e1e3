# `/metrics` gets 429 during a loss of the majority

Found by a model review. **This is still open.**

**How it shows.** While many users search without a majority, scrapes and status requests are shed. So the alert
`SealdexNoLeader` has no sample to fire on.

**Cause.** Both routes share the admission class of searches, each of which then holds its slot for 5 s.

**Fix to try.** Give status and metrics a class of their own.

**Test.** `test_metrics_answer_while_users_search_without_a_majority` in `tests/known_bugs/test_storage.py`, marked as expected
to fail, not strictly, since timing decides.
