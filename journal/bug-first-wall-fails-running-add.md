# A writer's first wall fails the rest of its running `add`

Found by a model tester. **This is still open.**

**How it shows.** A wall for an unrelated label starts to apply to a writer during its `add`. Each remaining upload gets 403 with a message about `Idempotency-Key`, and the
exit status is 1. Repeating the command stores the files. It is a regression of [refusing shared keys from restricted writers](bug-restricted-writer-uses-shared-key.md).

**Cause.** `add` chooses its `KeyScope` once, and the gateway refuses the shared keys as soon as the caller has a restriction.

**Fix to try.** After that refusal, record the outcomes, choose the scope again and plan the remaining files anew. No fix was built.

**Test.** `test_unrelated_wall_does_not_fail_a_running_add` in `tests/known_bugs/test_shared_idempotency_keys.py`, marked as expected to fail.
