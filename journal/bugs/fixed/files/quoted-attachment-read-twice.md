# An attachment of a quoted message was read twice

Found by a model review.

**How it showed.** Its text was displayed and indexed twice, and its pictures went to OCR twice.

**Cause.** A mail file with an envelope line is read as one message and as several. Attachments are displayed in both readings.

**Fix.** The second reading skips each named MIME part that the file has already supplied.

**Test.** `an_attachment_of_a_quoted_message_is_read_once` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
