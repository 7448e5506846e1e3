# A deletion by date took a mailbox whose unread messages do not match

Found by a model tester.

**Symptom.** A ZIP file held a mailbox of 280 MB, with messages of 2002 and a last one of 2024. `date:..2005` deleted it. So
it did a truncated `.mbox.gz`.

**Cause.** The bytes before a size limit or damage are parsed, and nothing stood for the members after them.

**Fix.** A mailbox or archive that ends early, or whose parser process is stopped, gets one more member without text or date.
Only labels and the file name match that member. Stored files get it when they are indexed again.

**Rejected.** Assuming such a member in every archive with a warning needs no new event, but one unreadable attachment would
then keep a whole mailbox from a deletion by date.

**Cost.** The protocol between the gateway and its parser process has a new event, and version 4.

**Tests.** `a_mailbox_that_ends_early_has_an_unknown_member` and `an_archive_whose_parser_crashes_has_an_unknown_member` in
`crates/sealdex-extract/tests/extract/members.rs`.
