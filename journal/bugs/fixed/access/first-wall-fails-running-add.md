# A writer's first wall failed the rest of its running `add`

Found by a model tester. No release has the bug.

**How it showed.** A wall for an unrelated label started to apply to a writer during its `add`. Each remaining upload got 403 with a message about `Idempotency-Key`, and the
exit status was 1. It was a regression of [refusing shared keys from restricted writers](restricted-writer-uses-shared-key.md).

**Cause.** `add` chose its `KeyScope` once, and the gateway refuses the shared keys as soon as the caller has a restriction.

**Fix.** After that refusal, `add` records that the scope of the block has changed, and repeats the upload with a key of the caller's own scope. The record is needed because
such a block has keys in two scopes. A later command would otherwise find its start and not one of its applied uploads, and store a deleted document again.

**Other options.** Planning the remaining files anew would upload the finished ones again without `--sync`.

**Cost.** The uploads in flight are sent twice. If that same command is then interrupted, `--sync` fails for the files without a document in its started blocks.
An upload fails if the refusal follows an attempt with an unknown outcome, which another key could repeat. The record takes 16 bytes for each block, and stays.

**Test.** `test_unrelated_wall_does_not_fail_a_running_add` and `test_documents_stay_deleted_if_an_add_is_interrupted_after_its_first_wall` in
`tests/known_bugs/test_shared_idempotency_keys.py`. A wall during an `add` of 300 files with 572 MiB, without a proxy, failed none.
