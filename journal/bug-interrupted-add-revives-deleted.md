# A deleted document returns after an interrupted `add`

Found by a model tester. **This is still open.**

**How it shows.** `add` stores a file and is then interrupted. Its document is deleted, and the next `--sync` stores the
unchanged file again. By reading, it also lacks a walled label that it was given meanwhile.

**Cause.** Versions and origins are recorded only when `add` ends.

**Fix to try.** Let the gateway record the version together with the put.

**Test.** `test_sync_keeps_a_document_deleted_after_an_interrupted_add` in `tests/known_bugs/test_command_line.py`, marked as
expected to fail.
