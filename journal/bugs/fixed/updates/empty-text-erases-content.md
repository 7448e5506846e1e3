# An import line with an empty text erases a stored file

Found by a model tester.

**How it shows.** A line with `"text": ""`, as a converted empty cell gives, replaces a stored file without `--replace`.

**Cause.** `routes/import_guard.rs` tests only for `Body::Empty`.

**Fix.** An empty text counts as no content (`Record::has_content`), in the check of the lines and in both commits. That holds for the stored
version too, or the rerun of such a line would fail.

**Tests.** `test_line_with_empty_text_erases_no_content` and `test_only_the_last_line_of_an_id_needs_content` in `tests/known_bugs/test_imports.py`.
