# The export of a large file cannot be imported

Found by a model tester.

**How it shows.** A gateway with a budget of 1 GiB stores a file of 48 MiB, and refuses its export with 413. A file of 1 GiB
would need over 30 GiB.

**Cause.** `routes/import.rs` parses a whole line in memory, and charges four times its base64.

**Fix.** `content_spooler.rs` decodes a `content_base64` above 1/32 of the caller's memory into a file while the line arrives, and leaves a
random marker for the JSON parser. The file is then streamed like an upload. `serde_json` cannot stream a string, so a scanner finds the value.

**Cost.** Such a content is in plaintext in the gateway's upload spool until it is stored.

**Tests.** `only_large_values_are_spooled_however_the_input_is_divided`, and `test_export_of_large_file_is_imported` in `tests/known_bugs/test_backups.py`.
