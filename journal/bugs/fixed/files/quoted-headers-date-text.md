# Notes that quoted mail headers got their sender and date

Found by a model tester.

**How it showed.** The notes matched the quoted date, so a delete by date could take them, and a quoted `multipart` header
gave a false warning.

**Cause.** Headers in the first 20 lines were always taken for a message after the banner of an export.

**Fix.** They are a quotation if they are in a mail body, or if a line before them ends with a colon, several end a sentence,
or a quotation mark is open. A quotation adds words, but no fields, and warnings only about its attachments.

**What failed, and what remains.** Dropping the fields for all leading lines would hide exported messages from holds on
`from:`. The rule is a guess, and where it sees no quotation, the fields stay.

**Test.** `quoted_headers_add_no_fields_and_no_warning` in `crates/sealdex-extract/tests/extract/quoted_mail.rs`.
