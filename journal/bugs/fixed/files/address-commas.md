# A missing or unquoted comma hid a sender or recipient

Found by a model tester.

**How it showed.** `to:` found neither of two recipients without a comma, and `from:"Roth, Eli"` missed an unquoted name.

**Cause.** Only the result of `mail-parser` was indexed, which merges the first and splits the second.

**Fix.** If that result has a name without an address, or another number of addresses than the header, the header is also
split after each address, and each piece is a value of the field.

**Cost.** In a list of names without addresses, a phrase can span two names.

**Test.** `mailboxes_are_found_whatever_their_commas` in `crates/sealdex-extract/tests/extract/mail_syntax.rs`.
