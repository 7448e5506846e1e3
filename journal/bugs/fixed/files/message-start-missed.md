# A line before the headers hid a message

Found by a model tester.

**How it showed.** After an export banner or a `>From ` line, bodies were not decoded and the message had no sender or date.
In a mailbox it merged into the previous message, so a hold missed it and a delete by date took it.

**Cause.** The headers had to be on the first line, or directly after an envelope line with a time.

**Fix.** `mail_syntax.rs` seeks the headers in the first 20 lines, and the lines before them are indexed. The less a `From `
line resembles an envelope, the more headers must follow it. A file that begins with a complete message, followed by an
envelope, is a mailbox. A message without headers gets a warning.

**What failed, and what remains.** Displaying every irregular envelope line put it before the subject, so a lone one is only
indexed. For a body that quotes a whole envelope and headers, see `journal/bugs/fixed/files/quoted-envelope-splits-message.md`.

**Test.** `crates/sealdex-extract/tests/extract/mail_syntax.rs`.
