# A plain message after an HTML message lost words

Found by a model tester.

**How it showed.** An .eml file had an HTML message, an envelope line and a plain message. The words after a `<` in the
plain message were not found.

**Cause.** `read_quoted` took the raw remainder as indexed, but it had been read as HTML, or as quoted-printable.

**Fix.** The later messages are compared with the text that the first reading really added (`record_text`).

**What failed.** That alone indexed `=BDuvre` from a message that was pasted into a quoted-printable body. A message without
transport headers therefore keeps the escapes of the first.

**Test.** `crates/sealdex-extract/tests/extract/exported_mail.rs`.
