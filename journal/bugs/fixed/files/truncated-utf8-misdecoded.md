# Text that is cut inside a UTF-8 character is misdecoded

Found by a model review.

**How it showed.** A truncated or oversized Office part with few non-ASCII characters is read in a legacy code page, so `договор`
is not found; it has a warning. Truncated plain text gets no warning, and is indexed with a false letter, as `cafÃ`.

**Cause.** The incomplete last character makes the whole input invalid UTF-8, so its encoding is guessed (`office/xml.rs`,
`plain_text.rs`).

**Fix.** The incomplete character is dropped if it cannot be a legacy letter: after markup, or as a capital after a letter in
lower case. Plain text that ends inside a character gets a warning.

**What cannot be detected.** ASCII text whose last byte is a lower-case letter of Windows-1252, as in `café`, has the same bytes
as text that is cut after the first byte of a Chinese character. It is read as Windows-1252, without a warning. No complete word
is lost but that last one.

**Test.** `text_that_ends_inside_a_character_is_reported` and `truncated_office_part_stays_utf8` in
`crates/sealdex-extract/tests/extract/text_files.rs`.
