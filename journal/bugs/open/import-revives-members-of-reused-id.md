# An import revives the members of a deleted container whose ID is used again

Found by a model tester.

**How it shows.** While an import runs, a mailbox is deleted and another one is stored under its ID. A retry or a later request of the import
stores the deleted messages as members of the new mailbox. A first attempt keeps them deleted.

**Cause.** A seal does not record whether a write was a deletion. `list_kept_containers` infers that from the present record, which is a
container again.

**Test.** `test_later_request_keeps_the_deletion_of_a_container_whose_id_is_reused` in `tests/known_bugs/test_import_requests.py`, marked as
expected to fail.
