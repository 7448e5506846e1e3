# A guessed format replaced the plain reading

Found by a model tester.

**How it showed.** A memo lost its `Re:` and "From the desk of" lines. A mail body that began with `[EXTERNAL]` or `<` lost
its character set, and letters after a backslash. XML with an `html` or `svg` element lost its attributes and CDATA.

**Cause.** `Format::detect` chose one parser from weak signs, and each parser drops what it takes for syntax.

**Fix.** A plain body is always displayed as it is, and the guessed format adds a reading. So does JSON that does not parse.
Header lines are indexed unless they are technical ones of a stored message. The root element decides between XML and HTML,
and HTML keeps CDATA. Text after a pasted vCard is whole.

**What failed, and what remains.** Reading an attached `message/rfc822` named `.txt` only as a message lost 7 words of one
public file, and was undone.

**Cost.** HTML that is sent as `text/plain` is also found by its tags, which a mail program displays too.

**Test.** `crates/sealdex-extract/tests/extract/guessed_formats.rs`, and `typed_lines_that_resemble_headers_are_indexed` in
`mail_syntax.rs`.
