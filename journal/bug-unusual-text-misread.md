# Some rare forms of HTML, JSON and text lose words without a warning

Found by a model tester. **This is still open.**

**How it shows.** An address in angle brackets in `<title>` is not indexed. Escapes of JSON inside a JSON string are not
decoded. Word's optional hyphen 0x1F splits a word of plain text.

**Cause.** Probably, the title is parsed as markup, escapes are decoded once, and the control character is a separator.

**Fix to try.** Add a reading for each.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
