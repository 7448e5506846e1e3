# A container over 1 GiB makes a backup unrestorable on a gateway with much memory

A model tester found this.

**Symptom.** The backup succeeds. The restore fails with "content has size 1101007183, above the limit of 1073741824",
names no document, and stored 0 of 23. A restore from a store retries that part until its job expires. It needs a
memory budget of over 43 times the container, which is the default of a 64 GB machine for containers of up to 1.2 GiB.
With a budget of 8 GB the same backup restores.

**Cause.** `take_file_content` in `sealdex-gateway/src/backup/documents.rs` loads each file of up to an eighth of the
memory of the user. `describe_body` in `sealdex-client/src/record/encode.rs` refuses a content in memory over
`MAX_CONTENT_BYTES`, which a streamed container may exceed.

**Fix.** A restore and an import stream every file over `MAX_CONTENT_BYTES`, whatever their memory.

**Test.** `test_container_over_one_gib_is_restored_with_a_large_budget` in `tests/known_bugs/test_restore_limits.py`.
