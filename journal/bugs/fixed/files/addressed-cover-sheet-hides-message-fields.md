# A cover sheet with `To:` hid the fields of its message

Found by a model review.

**How it showed.** In a text, a cover sheet with `From:`, `To:` or `Cc:` preceded a stored message. `from:` missed that message, and the file had no warning.

**Cause.** The sheet was taken for the only message, and the later headers for its body.

**Fix.** `split_messages` makes the sheet a message of its own, and both have their fields if a page break separates them. On the same page, the sheet may be a memo
that quotes the message. That is then read as a quotation, with a warning unless a line such as `Bob wrote:` introduces it.

**Test.** `an_addressed_cover_sheet_and_its_message_both_have_their_fields` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
