# A `Date:` or `Subject:` line of a cover sheet hid the fields of its message

Found by a model tester.

**How it showed.** `from:` and `date:` missed a text in which a cover sheet with `Date: 1 Jan 2024` preceded a stored message. There was no warning.

**Cause.** The first line with any mail header was taken for the start of the message, so the real headers were in its body.

**Fix.** `find_message_headers` prefers a later block of stored headers with a sender, if the lines before it name no sender or recipient and do not quote it.
Lines with `From:`, `To:` or `Cc:` remain a message of their own, such as a memo or a draft.

**Test.** `a_date_or_subject_of_a_cover_sheet_does_not_hide_the_message` in `crates/sealdex-text/tests/extract/two_readings.rs`.
