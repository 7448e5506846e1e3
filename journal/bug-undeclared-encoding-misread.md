# Text in an undeclared legacy encoding can be misread without a warning

Found by a model review. **This is still open.**

**How it shows.** 18 of 100 Lithuanian files lost words, and only 189 of 291 short, deliberately ambiguous files had the correct
text.

**Cause.** `plain_text.rs` guesses the encoding, and indexes only the readings that it finds plausible.

**Fix to try.** Warn if the guess is uncertain. The bytes alone cannot decide it.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
