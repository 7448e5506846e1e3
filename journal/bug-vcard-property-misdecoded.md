# vCard or iCalendar property is decoded wrongly

Found by a model tester. **This is still open.**

**How it shows.** A quoted-printable soft break before a space, `QUOTED-PRINTABLE` without `ENCODING=` (valid in vCard 2.1), and
a quoted name with a semicolon.

**Cause.** `mail/body.rs` unfolds lines before it decodes them, requires `ENCODING=`, and ignores quotes in parameters.

**Fix to try.** Tokenize the parameters, and unfold by encoding.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
