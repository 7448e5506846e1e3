# A message that was saved as `.txt` had no fields

Found by a model tester.

**How it showed.** `from:`, `to:` and `date:` missed a message that Outlook or Apple Mail had saved as text, without a warning. Without the extension it was found.

**Cause.** `Format::detect` preferred the extension to headers that a person could also type, and looked for `From:` only after the first line.

**Fix.** The content decides. The file is [still read as plain text](../queries/text-message-loses-plain-reading.md).

**Cost.** A typed memo that begins with three such headers and has an address now has these fields too, and a warning if its date is ambiguous.

**Test.** `a_message_that_was_saved_as_text_has_its_fields` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
