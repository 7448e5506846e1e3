# Some rare forms of mail lose words or their date without a warning

Found by a model tester. **This is still open.**

**How it shows.** A Date header with `24:00:00` gives no date. A quoted line with `format=flowed; delsp=yes` keeps its `>`
inside a word. A raw ISO-2022-JP subject is not decoded. The `meta` character set of an HTML part that is labelled ASCII is
ignored.

**Cause.** `add_written_date` drops a date that it cannot parse. The other causes were not looked for.

**Fix to try.** Warn of an unreadable date, remove quotation marks before joining lines, and index both decodings.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
