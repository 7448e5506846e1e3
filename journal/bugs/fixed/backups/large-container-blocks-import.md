# An export with a container over 1.125 GiB cannot be imported

A model tester found this.

**Symptom.** The export succeeds. The import fails with "line 5 exceeds the limit of 1610612736 bytes", and stored 0 of
25 documents.

**Cause.** `write_line` in `sealdex-gateway/src/routes/export.rs` writes a container of up to 64 GiB as one line.
`MAX_LINE_BYTES` of the command assumed a content of 1 GiB.

**Fix.** The gateway already left a spooled content out of its line's length. The command now sends a line of over 4 MiB in fragments, if it begins
with its ID, as each exported line does. The other gateways get a space for each fragment, so that their requests do not time out.

**Test.** `test_export_of_container_over_the_line_limit_is_imported` in `tests/known_bugs/test_restore_limits.py`.
