# An import line with an empty text erases a stored file

Found by a model tester. **This is still open.**

**How it shows.** A line with `"text": ""`, as a converted empty cell gives, replaces a stored file without `--replace`.

**Cause.** `routes/import_guard.rs` tests only for `Body::Empty`.

**Fix to try.** Treat an empty text as a line without content.

**Test.** `test_line_with_empty_text_erases_no_content` in `tests/known_bugs/test_imports.py`, marked as expected to fail.
