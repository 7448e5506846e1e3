# Later messages of a text export had no sender, recipient or date

Found by a model tester.

**How it showed.** A text file had a banner line and then several stored messages. Only the first had `from:`, `to:` and
`date:`, and none had them if the banner ended with a colon. A hold on such a field missed the file.

**Cause.** The fix that stopped quoted messages from supplying fields marked every later message as a quotation, and took
any final colon for the start of one.

**Fix.** Each message of a series supplies its fields, also without a banner, unless the line before it introduces a
quotation: see bug-forwarded-message-supplies-fields.md. Before a series, not even that counts,
since it is more often an export.

**Test.** `crates/sealdex-extract/tests/extract/exported_mail.rs`.
