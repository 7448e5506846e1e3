# A dated cover sheet hid the date of the message directly below it

Found by a model tester.

**How it showed.** A text file had a cover sheet with `Date:`, and a message's headers followed without an empty line. `date:` missed the message, without a warning.

**Cause.** Both blocks were one header section, whose first date counted.

**Fix.** If the section was found below other text, each of its days dates the document. Otherwise differing days give a warning.
A message [in Outlook's layout](typed-message-below-text-lacks-fields.md) has its own fix.

**Tests.** `a_message_directly_below_a_dated_cover_sheet_has_its_date` in `crates/sealdex-extract/tests/extract/mail_fields.rs`, and its namesake in `tests/known_bugs/test_misreadings.py`.
