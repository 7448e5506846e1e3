# A later batch of an import revived a deleted document

Found by two model testers.

**How it showed.** A document was deleted while `sealdex import` or the Python client's `import_documents` ran, and its line was in a later
request.

**Cause.** Each request was a job of its own, which yielded only to the deletes since its own start.

**Fix.** The requests share [a parent job](../../../decisions/updates/import-parent.md). This holds after `finalize`.

**Test.** `requests_of_one_import_revive_no_deleted_document_and_store_the_last_line` in
`crates/sealdex-client/src/tests/deletes_during_imports.rs` compares random histories with a model.
`test_later_batch_of_an_import_keeps_a_delete` in `tests/known_bugs/test_job_histories.py` runs the command.
