# Some rare forms of HTML, JSON and text lose words without a warning

Found by a model tester.

**How it showed.** An address in angle brackets in `<title>` is not indexed. Escapes of JSON inside a JSON string are not
decoded. Word's optional hyphen 0x1F splits a word of plain text.

**Cause.** The title is parsed as markup, escapes are decoded once, and the control character is a separator.

**Fix.** A closed title is read as text, and nested escapes are decoded. Plain text gets a reading with Word's hyphens 0x1E and
0x1F resolved, and one of the UTF-16 that was appended to it.

**Test.** `escapes_and_control_codes_are_decoded` and `appended_utf16_is_read` in
`crates/sealdex-extract/tests/extract/text_files.rs`; titles and JSON in `exported_mail.rs` beside it.
