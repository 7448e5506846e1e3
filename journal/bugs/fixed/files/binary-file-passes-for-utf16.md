# A binary file that starts like UTF-16 gets no warning

Found by a model review, through a test that failed now and then.

**How it showed.** `test_backup_with_damaged_frame_length_gets_400` got 413 for one of its 30 uploads of a zero and 2 MiB of random bytes.
`sealdex extract` gave 3 MB of text and no warning for 2 of 400 such files.

**Cause.** A file whose first and third bytes, or second and fourth, are zero is decoded as UTF-16. Random bytes then give no control characters,
which are how a binary file is recognized. So `has:warning` did not list it, and a hold on words did not cover it.

**Fix.** A text in which over 2% of a chunk's characters are U+FFFD gets a warning. It is still indexed, since it may have real words.
The tests' binary files now start with two zeros.

**Cost.** A text that another program has damaged that much also gets the warning.

**Test.** `binary_file_that_starts_like_utf16_gets_a_warning` in `crates/sealdex-extract/tests/extract/text_files.rs`.
