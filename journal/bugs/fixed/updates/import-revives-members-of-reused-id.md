# An import revives the members of a deleted container whose ID is used again

Found by a model tester.

**How it showed.** While an import ran, a mailbox was deleted and another one was stored under its ID. A retry or a later request of the import
stored the deleted messages as members of the new mailbox.

**Cause.** A seal did not record whether a write was a deletion, so the import inferred that from the present record, which was a container again.

**Fix.** A seal records the `WriteKind` of each write, and the inference is gone. A seal by the previous release has no kinds, and each of its writes of a
container omits the members' lines, as in that release.

**Test.** `test_later_request_keeps_the_deletion_of_a_container_whose_id_is_reused` in `tests/known_bugs/test_import_requests.py`, and the model in
`crates/sealdex-client/src/tests/container_histories.rs`.
