# Text that is cut inside a UTF-8 character is misdecoded

Found by a model review. **This is still open.**

**How it shows.** A truncated or oversized Office part with few non-ASCII characters is read in a legacy code page, so `договор`
is not found; it has a warning. Truncated plain text gets no warning, and is indexed with a false letter, as `cafÃ`.

**Cause.** The incomplete last character makes the whole input invalid UTF-8, so its encoding is guessed (`office/xml.rs`,
`plain_text.rs`).

**Fix to try.** Decode Office XML as declared, and warn of an incomplete last character.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
