# A message that quoted an envelope line was split as a mailbox

Found by a model tester.

**How it showed.** The text after the quotation lost its transfer encoding and character set, and the message matched the
quoted sender and date.

**Cause.** The guess that the file is a mailbox without its first envelope line replaced the reading as one message.

**Fix.** Both readings are indexed. A file named as a message, or attached as one, is one message, and the mailbox adds only
words. Any other file is a mailbox, and the message adds only words.

**What failed, and what remains.** Without a name, nothing tells the two apart, so such a file has the fields of both
messages.

**Cost.** Such a file is parsed twice.

**Test.** `text_after_a_quoted_envelope_keeps_the_encoding_of_its_message` in
`crates/sealdex-extract/tests/extract/quoted_mail.rs`.
