# Terminal color codes join the next word

Found by a model review. **This is still open.**

**How it shows.** A colored word in a log is indexed as `32mword`. Alternative readings also give rare extra matches, and
uncertain words in a picture of under 60,000 pixels give no warning.

**Cause.** Escape sequences are read as text.

**Fix to try.** Remove them in an alternative reading.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
