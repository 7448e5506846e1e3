# A text that begins with headers lost phrases

Found by a model tester. A regression of the [fix that gave such a text its fields](../files/saved-text-message-has-no-fields.md).

**How it showed.** In a `.txt` memo or printed message, a phrase was missed without a warning where a header wrapped, after a body line such as `Note:` if no empty line preceded it, and at Word's hyphen or an entity in a header. Walls and holds on the phrase missed it too. Without an empty line before `-----Original Message-----`, `from:` matched the quoted sender.

**Cause.** The reading as mail replaced the plain one. It guesses where the headers end, and indexes them and the body as separate parts.

**Fix.** Unless the first headers include a transport header, the file is read and displayed as plain text, and the reading as mail adds only its fields and new passages. `end_typed_headers` ends the headers before the block of a second sender. Adding the plain text as the alternative was rejected: alternatives keep only 25 words of context, and are not displayed.

**Cost.** Such a file is read twice. A file without an extension now displays the names of its headers, as a `.txt` does.

**Tests.** `typed_headers_keep_the_readings_of_plain_text` and `a_quotation_without_an_empty_line_supplies_no_fields` in `crates/sealdex-extract/tests/extract/typed_headers.rs`.
