# An export with a container over 1.125 GiB cannot be imported

A model tester found this. **Open.**

**Symptom.** The export succeeds. The import fails with "line 5 exceeds the limit of 1610612736 bytes", and stored 0 of
25 documents.

**Cause.** `write_line` in `sealdex-gateway/src/routes/export.rs` writes a container of up to 64 GiB as one line.
`MAX_LINE_BYTES` of the command and `MAX_DOCUMENT_JSON_BYTES` of the gateway assume a content of 1 GiB.

**Proposed fix.** Do not count a spooled `content_base64` toward the limit of its line, and stream long lines in the
command.

`test_export_of_container_over_the_line_limit_is_imported` in `tests/known_bugs/test_restore_limits.py` is marked as
expected to fail.
