# The rerun of a successful import fails

Found by a model tester.

**How it shows.** A file has a line without content for an ID, and a later line with content. The import succeeds, and its rerun
fails with "would erase the content". In the opposite order, the later line erases the earlier one's text.

**Cause.** `routes/import.rs` checks every line against the stored document, instead of each ID's last line.

**Fix.** A line that would erase stored content is skipped, and is an error only if no line with content follows for its ID
(`routes/import_guard.rs`). It still counts in the request's digest, so retries stay equal. Checking only the last line of each batch or chunk
would not do, because the two lines can be in different ones. A last line that would erase an earlier line's content is refused, too.

**Cost.** The error comes at the end of the input, or when the skipped lines exhaust the caller's memory. Two lines in different
requests of `sealdex import`, which are 48 GiB apart by default, are still checked separately.

**Test.** `test_only_the_last_line_of_an_id_needs_content` in `tests/known_bugs/test_imports.py`, for an atomic import, a bulk import and one in batches.
