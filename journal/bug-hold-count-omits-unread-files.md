# `hold create` understates what it covers

Found by a model tester. **This is still open.**

**How it shows.** It prints "covers 0 documents", although it covers a file with a warning.

**Cause.** It counts the matches of the query, not the covered documents.

**Fix to try.** Count with the covering query.

**Test.** `test_new_hold_counts_the_unread_files_that_it_covers` in `tests/known_bugs/test_command_line.py`, marked as expected
to fail.
