# A later batch of `import_documents` revives a deleted document

A model tester found this.

**Symptom.** A document that is deleted while the Python client's import runs returns if its line is in a later batch. A batch has 64 MiB by default.

**Cause.** `Import._send_batch` sends each batch as a job of its own, and a job yields only to the deletes since its own start.

**Proposed fix.** Send the start of the whole import with each batch.

**Test.** `test_document_deleted_between_import_batches_stays_deleted` in `tests/known_bugs/test_client_interfaces.py`.
