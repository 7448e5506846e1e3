# A dated cover sheet hides the date of the message directly below it

Found by a model tester. The third release has it too. **Open. No fix was attempted for these layouts.**

**How it shows.** A text file has a cover sheet with `Date:`, and a message's headers follow without an empty line. `date:` misses the message, and there is no warning.
It takes a sheet with a title, or one of only `Name: value` lines.

**Cause.** `end_typed_headers` separates the two blocks only if the file begins with headers and a line of text lies between them. Otherwise they are one header section, whose first date counts.

**Plan.** Index each `Date:` of a section, or warn if they differ.

**Leads.** The tester also saw a message in Outlook's layout without its fields: directly below cover lines, after a form feed that follows another message, and in a file with neither `@` nor an extension. None was isolated.

**Test.** `test_message_directly_below_a_dated_cover_sheet_has_its_date` in `tests/known_bugs/test_misreadings.py` is expected to fail.
