# `delete` does not report the documents that it deleted before an error

Found by a model tester.

**How it showed.** Of 10,001 IDs, the last is on hold. The command deletes 10,000, and prints only the hold's error.

**Cause.** `client/documents.rs` returns a later batch's error without the count.

**Fix.** The error of a later batch starts with the count.

**Test.** `test_delete_that_stops_at_a_hold_reports_its_count` in `tests/known_bugs/test_command_line.py`.
