# An import brought back bytes with a deleted message

Found by a model tester.

**How it showed.** A mailbox was exported, gained a message and lost another. After an import without the deleted one's line, readers could
download the earlier bytes.

**Cause.** The check for a deleted member was skipped if the number of members was the expected one.

**Fix.** After an import, any deletion in the container starts that check.

**Test.** `test_import_serves_no_bytes_with_a_deleted_member` in `tests/known_bugs/test_copied_containers.py`.
