# A message directly after a form feed supplied no fields

Found by a model tester.

**How it showed.** In a text export with one message on each page, `from:` missed all but the first, without a warning.

**Cause.** Headers were looked for only after a line feed, so the form feed was part of the name `From`. The message after a cover sheet had the same fault.

**Fix.** `split_messages` and `find_headers` also look after each form feed.

**Test.** `a_message_directly_after_a_form_feed_has_its_fields` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
