# An import names the wrong invalid line

Found by a model tester.

**How it shows.** Of many invalid lines, a later one is named instead of the first. With a restricted key and `--start-line
5001`, line 29,001 is reported as line 24,001. A user who resumes at that line skips or repeats input.

**Cause.** `content_check.rs` returns any of the IDs, and the command line returns the first partition's error. It adds its
offset only to a message that begins with `line`, which the count of applied documents precedes.

**Fix.** The check returns all such IDs, and the gateway names the lowest line. An error of the reader, such as a line that is too long, waits for
the blocks before it. The command line reports the lowest line of all partitions, and finds the number behind the count as well.

**Tests.** `test_import_names_the_first_invalid_line` and `test_import_in_batches_names_the_line_of_the_file` in `tests/known_bugs/test_imports.py`.
