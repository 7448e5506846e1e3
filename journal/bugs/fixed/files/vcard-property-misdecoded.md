# A vCard or iCalendar property was decoded wrongly

Found by a model tester.

**How it showed.** Words were lost at a quoted-printable soft break before a space, with `QUOTED-PRINTABLE` without
`ENCODING=`, and in a quoted name with a semicolon. `LABEL` was not indexed.

**Cause.** Lines were unfolded before their encoding was known, and parameters were split without regard to quotes.

**Fix.** `mail/calendar.rs` unfolds by encoding and tokenizes parameters. It applies `CHARSET` to 8-bit values too, and
reads a folded line of vCard 2.1 with and without its space.

**Test.** `crates/sealdex-extract/tests/extract/exported_mail.rs`.
