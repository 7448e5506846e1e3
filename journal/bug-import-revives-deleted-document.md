# A document that is deleted during its import exists afterwards

Found by a model review. **This is still open.**

**How it shows.** A delete is acknowledged while an import or a restore that contains the document is running. After the import,
the document exists.

**Cause.** An imported document takes effect when its part is published, not when its line arrives. The two requests overlap, so
this order is linearizable, but a long restore makes it surprising.

**Fix to try.** Leave out of a part each document that was deleted after the import began.

**Test.** `test_document_that_is_deleted_during_its_import_stays_deleted` in `tests/known_bugs/test_imports.py`, marked as
expected to fail.
