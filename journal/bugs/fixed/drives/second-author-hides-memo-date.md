# A second `From:` line hid the date of a memo

Found by a model tester. No release had it for a file without an extension.

**How it showed.** A text memo had one `From:` line for each author. `date:` missed it, without a warning.

**Cause.** `end_typed_headers` took any second `From:` for the start of a quoted message, so the later headers supplied no fields.

**Fix.** Consecutive `From:` lines belong together. The first fix missed one that is folded, which another model tester found.

**Test.** `test_memo_with_a_line_for_each_author_has_its_date` in `tests/known_bugs/test_files.py`.
