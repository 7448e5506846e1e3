# A later request of an import revives a deleted member

Found by a model tester.

**How it showed.** Between two requests of one import, a deletion by query or a caller with a wall deletes a message of a mailbox. The later
request has its line, and stores it again. An import of one request keeps it deleted.

**Cause.** A write with a precondition counts only while its document is absent. `forget_overwritten_writes` takes any record for a stored
document, but a deleted member keeps one.

**Fix.** The record of a deleted member counts as absent.

**Test.** `test_later_request_keeps_the_deletion_of_a_member` in `tests/known_bugs/test_import_requests.py`.
