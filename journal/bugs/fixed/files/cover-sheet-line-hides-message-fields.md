# A `Date:` or `Subject:` line of a cover sheet hid the fields of its message

Found by a model tester.

**How it showed.** `from:` and `date:` missed a text in which a cover sheet with `Date: 1 Jan 2024` preceded a stored message. There was no warning.

**Cause.** The first line with any mail header was taken for the start of the message, so the real headers were in its body.

**Fix.** `split_messages` makes the sheet a message of its own, so the file has the fields of both. A first fix [skipped the sheet](own-headers-taken-for-cover-sheet.md).

**Cost.** The sheet's date remains one of the file's dates, and the one by which it is sorted.

**Test.** `a_date_or_subject_of_a_cover_sheet_does_not_hide_the_message` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
