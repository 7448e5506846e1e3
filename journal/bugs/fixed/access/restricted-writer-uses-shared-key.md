# A writer behind a wall could use the idempotency keys of another's `add`

Found by a model review. No release has the bug.

**How it showed.** While another's `add` ran, a restricted writer read the nonce and the block of a pending upload from `/v1/added-files/find`, and sent its own put
with either key. The walled file then failed with "the idempotency key was already used". The key of a block follows from any one of its files, even a public one,
and blocks all 128. By the code, a used key of an upload also made the next `--sync` skip the file as deleted, a replay told whether guessed labels were those of the
upload, and `/v1/added-files/applied` told its outcome.

**Cause.** [Keys that start with `sealdex-add-`](../drives/interrupted-add-is-resumed-with-another-key.md) were shared by all callers, on all routes.

**Fix.** Only a writer without a restriction may use or look up such a key (`Caller::may_share_keys`). It can already read, replace and delete those documents. Any other
caller gets 403, whether or not the key was used. Its `add` has keys that are scoped to it, and `/applied` resolves them in the same way. A caller with the other scope does
not find the start of a block, so the outcome is unknown and the files fail.

**Other options.** The gateway could scope such a key silently. But a wall that is set during a block would then put its start and its uploads in different scopes, and an applied
upload would look unsent. Scoping all keys would make every resumption by another API key fail.

**What remains.** All writers share the set of fingerprints, as in the third release. A writer that knows the path and the bytes of a file
[can test that guess](../../open/writer-tests-added-files.md), and in some cases [record it as deleted](../drives/writer-records-file-as-deleted.md).

**Cost.** If two API keys start and resume an `add`, and one has a restriction, the files without a document since the last checkpoint fail, and up to 128 unsent ones.
The same holds for an interrupted `add` whose caller [got its first wall during it](first-wall-fails-running-add.md).

**Test.** `tests/known_bugs/test_shared_idempotency_keys.py`.
