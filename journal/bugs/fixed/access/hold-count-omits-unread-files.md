# `hold create` understates what it covers

Found by a model tester.

**How it showed.** It prints "covers 0 documents", although it covers a file with a warning.

**Cause.** It counts the matches of the query, not the covered documents.

**Fix.** The gateway counts with the covering query if the request has `count`, since that query has no typed form.

**Test.** `test_new_hold_counts_the_unread_files_that_it_covers` in `tests/known_bugs/test_command_line.py`.
