# A message's own headers, or a note, were taken for a cover sheet

Found by a model tester. The first fix of [cover sheets](cover-sheet-line-hides-message-fields.md) caused it.

**How it showed.** A message lost its date and its encoded subject if an irregular line stood between them and `From:`.
A dated note without `From:` lost its date, and got the sender of the message that it quoted. There was no warning.

**Cause.** The guess that some headers are a cover sheet replaced the plain reading, also in mailboxes.

**Fix.** That guess is gone: the first headers always supply their fields. Only in a text, and only after an empty line or a page break, can stored headers begin a second message.
After a sentence on the same page, it is a quotation, with a warning.

**Tests.** `an_irregular_line_does_not_end_the_headers_of_a_message` and `a_note_keeps_its_date_and_gains_no_fields_from_its_quotation` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
