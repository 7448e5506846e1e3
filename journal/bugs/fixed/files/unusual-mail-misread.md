# Some rare forms of mail lost words or their date without a warning

Found by a model tester.

**How it showed.** A Date header with `24:00:00` or the zone `+2500` gave no date. A quoted line with `format=flowed;
delsp=yes` kept its `>` inside a word. A raw ISO-2022-JP subject was not decoded. The `meta` character set of an HTML part
that is labelled ASCII was ignored.

**Cause.** The date was parsed and then dropped as invalid. Flowed lines were joined by a replacement. ISO-2022-JP is valid
UTF-8. A label always overrode the page.

**Fix.** An invalid time or zone keeps the day. Lines are joined by quotation depth. Headers with a shift sequence are
decoded. A page labelled ASCII, UTF-8 or Latin-1 is also read in the character set that it declares.

**Test.** `crates/sealdex-extract/tests/extract/exported_mail.rs`.
