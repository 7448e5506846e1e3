# A gateway refuses the export of a long text file that it has stored

A model tester found this.

**Symptom.** With a budget of 2 GiB, a text file of 30 MB is stored, backed up and restored. The import of its export
gets 413, for 412 of 402 MB, and stores nothing.

**Cause.** The line has the text again in `extracted` and in `analysis`, and the import charges more memory for those
than the upload needed. Only `content_base64` is spooled.

**Fix.** The upload of a spooled content was charged on top of the line's peak, although it follows the parsing and precedes the encoding. It now
shares that reservation. The extracted text of a line with an analysis is not tokenized, and is charged like a file.

**Test.** `test_export_of_long_text_file_is_imported` in `tests/known_bugs/test_restore_limits.py`.
