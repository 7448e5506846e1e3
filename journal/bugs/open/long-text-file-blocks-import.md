# A gateway refuses the export of a long text file that it has stored

A model tester found this. **Open.**

**Symptom.** With a budget of 2 GiB, a text file of 30 MB is stored, backed up and restored. The import of its export
gets 413, for 412 of 402 MB, and stores nothing.

**Cause.** The line has the text again in `extracted` and in `analysis`, and the import charges more memory for those
than the upload needed. Only `content_base64` is spooled. This is inferred from the sizes.

**Proposed fix.** Limit the charge for an exported line to the share of the caller, as a restore does.

`test_export_of_long_text_file_is_imported` in `tests/known_bugs/test_restore_limits.py` is marked as expected to fail.
